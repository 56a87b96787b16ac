# Exports omit a former owner's spooled video

The API tester, a model, found it. With the owner cut off from the record nodes and replaced, an export had 54 frames with status 200, and 84 after the heal.

The gateway asks only the current owner, and only about the time after the log. It is open as `former-owner-spool`, and no fix was tried. One would ask the owners of the epochs
around each `capture_failover` gap. It must not refuse for good when such a node is dead.

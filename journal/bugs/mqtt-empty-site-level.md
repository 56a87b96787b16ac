# The documented MQTT topic differed for a camera without a site

Connectors 16, found by the connectors tester, a model. The topic is `faircam/alert//CAMERA`, and the manual said that a missing part is omitted.
Subscribers depend on the empty level, which keeps `PREFIX/alert/+/CAMERA` working, so the manual was corrected. `TestTopicKeepsEmptySiteLevel` pins it.

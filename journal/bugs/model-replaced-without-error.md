# After a server replaced its model, a healthy lane missed every person

**Found by** the clients tester, a model, with a mock server that changed from YOLOv5 to an export with suppression, without a failed request.

**Cause.** The layout was identified once, and again only after an error. The new rows could be read as the old layout, with the class index as the score.

**Fix.** With `--inference-format auto`, every response's shapes are identified. Another layout fails that batch, which makes the node read the metadata again.

**Cost.** One batch counts as `detector_error` at such a change.

**Test.** `TestModelThatIsReplacedWithoutErrorIsIdentifiedAgain` tries every pair of four layouts, and fails without the fix.

**The same kind,** from that tester's reading, each with a test that fails without its fix. A transposed YOLOv8 export has YOLOX's shape without the objectness column, and missed everyone. It is now refused if the
class count is known or is COCO's; with other classes and no names the two cannot be told apart (`TestTransposedYOLOv8OutputIsRefused`). After a firewall lost its state, each idle connection
to the server cost a timeout of its own; a failed request now closes them all (`TestTimeoutClosesEveryIdleConnectionToTheServer`).

The clients tester, a model, then showed that the class count ignored `--inference-labels`, which is a server's only source of names. It now counts too, and the same test shows it.

# After a server replaced its model, a healthy lane missed every person

**Found by** the clients tester, a model, with a mock server that changed from YOLOv5 to an export with suppression, without a failed request.

**Cause.** The layout was identified once, and again only after an error. The new rows could be read as the old layout, with the class index as the score.

**Fix.** With `--inference-format auto`, every response's shapes are identified. Another layout fails that batch, which makes the node read the metadata again.

**Cost.** One batch counts as `detector_error` at such a change.

**Test.** `TestModelThatIsReplacedWithoutErrorIsIdentifiedAgain` tries every pair of four layouts, and fails without the fix.

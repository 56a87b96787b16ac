# Two MQTT outputs overwrote each other's status

A lead of the clients tester, a model, reproduced with Mosquitto: after the removal of one of two outputs with one broker and prefix, `PREFIX/status` said `online: false` while the other delivered.

- **Cause:** the topic has no output name, and a connection has only one last will.
- **Fix:** an output that is stored while another has the topic gets `PREFIX/output_status/NAME`. With the type `status` under another topic, a subscriber to `PREFIX/#` still confused the two. The choice is stored with it, so that no other change moves a topic.
- **Follow-up:** the outputs tester, a model, found that each `output set` made the choice again. After the first output's removal that moved the second, whose former topic retained `online: false`. The choice now stays while the broker and prefix do, so taking over `PREFIX/status` needs a new output.
- **Rejected:** refusing the second output, or moving every status, breaks programs of `050efbe`. Deriving the owner from the present outputs makes one's last will race with the other's `online`.
- **Cost:** an optional field in the stored output, which a gateway of an earlier release ignores, and drops if it changes the output. A pair from before the upgrade keeps sharing the topic, and so do two names of one broker.
- **Tests:** `TestOnlyOneOutputGetsTheStatusTopicOfABrokerAndPrefix`, `TestOutputWithNamedStatusLeavesTheSharedTopicAlone`.

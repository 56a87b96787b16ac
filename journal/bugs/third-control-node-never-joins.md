# The third control machine never joined

- **Found by** the operator tester, a model, with two joins at once, or with `--no-start`.
- **Cause.** The node had enrolled before the second had registered, so it knew only the leader. It waited, because a leader of two voters may depend on the starting node's own vote.
- **Fix.** The leader says whether the caller is one of its voters. It costs nothing.
- **Test.** `TestThirdNodeJoinsAlthoughItKnowsOnlyTheLeader`.

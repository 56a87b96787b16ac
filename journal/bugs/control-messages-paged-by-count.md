# A large control state stopped gateways and restores

**Symptom.** A message is limited to 64 MiB, and a watch sent all documents in one, and 250 cameras in each. About 1,024 documents of the largest size, or 250 cameras with very
long histories, stopped every gateway's first view and every restore. Separately, etcd's quota counts the free pages of its file and stores an alarm that refuses all writes, with no client port to clear it.

**Fix.** A page ends at an estimated 8 MiB. Encoding twice for an exact size would double the cost of every watch, so the estimate has a factor of eight in hand. A merge takes an absent
document for deleted, so a restore stages its pages at the leader, which merges them in one transaction; all documents together are limited to 192 MiB for that. The quota is off, and a leader clears a stored alarm.

**Tests.** `TestDocumentsAboveTheMessageSizeAreWatchedAndRestored`, `TestCamerasAboveTheMessageSizeAreWatchedFetchedAndRestored`, `TestDatabaseThatHasReachedAnEarlierQuotaAcceptsWritesAgain`.

# A full node evicted in the first minute of a rack outage

**Symptom.** With two record machines in each of three racks at 88% of the `disk_space` limit, one rack failed. A full node evicted unexpired video while the other node of its rack had space.

**Cause.** A node that is down stays usable for a minute, so that a restart costs no epoch. The rating of a nodeset also counted its space. A nodeset with a member in the failed rack, a full
member and one with space therefore seemed to have a write quorum with space, and was not renewed.

**Fix.** Only running nodes count as having space, in the rating and in the choice of a nodeset. Test: `TestNodesetsHaveSpaceOnRunningNodesAsSoonAsARackIsDown`.

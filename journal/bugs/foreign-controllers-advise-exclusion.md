# Controllers on another cluster's disks advised excluding the correct one

**Found by** the independent tester of the runbooks. Two controllers were started on the disks of another cluster. Their log advised `exclude-member` and `replace-member` for the third, which had the only correct state.

**Cause.** Every failed call got the advice for a lost node, also the refusal of a running node of another cluster or release.

**Fix.** After such a refusal, the warning says that the node runs, and names the options to check.

**Cost.** None.

**Test.** `PeerPollerTest`.

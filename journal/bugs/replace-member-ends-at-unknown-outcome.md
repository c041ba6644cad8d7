# `replace-member` ended its wait at `commit_unknown`

**Found by** the author of an earlier fix, from the code, and reproduced against a scripted broker. During an outage of the controllers, the command failed although the replacement went on.

**Cause.** It repeated only retryable errors, and `commit_unknown` is not one.

**Fix.** It also repeats the request after an unknown outcome. The controller accepts a replacement only once.

**Cost.** None.

**Test.** `ReplaceMemberCommandTest`.

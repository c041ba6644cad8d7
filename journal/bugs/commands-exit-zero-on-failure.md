# A new API key was lost with status 0

**Found by** the independent tester of the clients. `credentials add-key` to a full disk stored a key whose secret nobody had, and
exited with 0, as did `import` while the vector reader was down. [The main entry](../command-exit-status.md) has the cause, the fix
and the test. After such a failure of `add-key`, revoke the name and add it again.

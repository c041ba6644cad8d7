# Commands reported success without their result

**Found by** the independent tester of the clients. `search --json > /dev/full` exited with 0, as did an import whose rows were
not searchable. `--json` printed `"text": ""` for a text that `--field` omitted.

**Cause.** `PrintWriter` and `System.out` only record a failed write. The import's last search only warned. A Java `Hit` has
empty values for omitted fields.

**Fix.** `Main` checks both streams after any command. `import` and `recover` finish their writes and then exit with 1 if the
search fails. A resumed import that wrote nothing waits for every acknowledged write. `--json` leaves omitted fields out.

**Test.** `CommandOutcomeTest`.

**Cost.** A command whose reader closes the pipe early, as `head` may, exits with 1.

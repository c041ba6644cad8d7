# No Raft member started in a path with a comma

**Found by** the independent tester of the log (`comma_in_data_directory`), with `dev` in a directory such as `OneDrive - Example, Inc`.

**Cause.** Ratis got the directory as a string property, which it splits at commas and in which it expands `${...}`.

**Fix.** The properties return the `File` itself.

**Cost.** None.

**Test.** `DirectoryNameTest`.

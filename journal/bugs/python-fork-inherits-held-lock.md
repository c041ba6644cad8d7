# A forked Python process inherited a held lock

**Found by** the independent testers of release 0.6.0 (`python_fork_inherits_held_lock`). Its first write blocked for ever.

**Cause.** The thread that held the lock does not exist in the child.

**Fix.** Each of the client's three locks is looked up by process id, as its connections already were.

**Cost.** One `getpid` for each use of a lock.

**Tests.** `test_forked_child_writes_while_a_thread_of_its_parent_holds_a_lock` in `test_transport.py`.

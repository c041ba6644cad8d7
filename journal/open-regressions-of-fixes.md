# Three fixes cost availability (open)

The independent testers of these fixes showed each on real processes. None lost data or gave a wrong answer, and none has a test in the build.

| Bug | Symptom | Cause |
|---|---|---|
| `idle_priority_process_starves_flushes` | Beside a busy loop of idle priority and 20 searches/s, the flush lag reached 73 and 89 s in two minutes. | [`DeferrableWorkShare`](k39-drain-takes-cores.md) counts all other CPU time as that of searches, until the lag has grown by 10 minutes. |
| `import_downloads_feed_on_slow_link` | After another client's 12 MB write, an import at 300 kB/s wrote nothing in 80 s. | The [search for leases](repeated-import-overwritten.md) downloads 10 s of the feed, and repeats a page that takes over 30 s. |
| `touched_cache_refuses_later_searches` | 10 s after one `touch` of all cached files, 7 of 30 searches on 32 partitions got `unavailable`. | [`VerifiedRead`](k13-open-file-damage.md) throws at the first changed modification time, so each file costs one attempt. |

**Attempts at the first.** Ending the pacing once the lag has grown by 10 s failed K39's test, with a share of 33%. Allowing 10 minutes only for the backlog of a pause
or restart, and 10 s otherwise, passed its unit test. It was not verified on processes, and is not included.

# A reader could serve a loaded collection as empty

**Found by** the developers, from a lead, and reproduced only in process. Two bulk loads that attach to one partition in one cut get the same `load_ts`.
Another thread read the manifest that had the first load's segment and that `load_ts`, but not the second segment. A replica that installs it
passes its `LoadFence` for both collections, so it would serve the second as empty and resolve its patches and versions without the loaded rows.

**Cause.** `LocalView` published each manifest difference of a cut separately. The window is as long as the differences between the two take to apply.

**Fix.** The view resolves all differences of a cut first, and publishes only each partition's last manifest. That also covers `loss_ts`, the other
timestamp that names a manifest's changes. Comparing manifest versions in the fence would have needed a new field in each collection.

**Cost.** One small map for each cut.

**Test.** `LocalViewTest.showsNoManifestBetweenTwoChangesOfOneCut`.

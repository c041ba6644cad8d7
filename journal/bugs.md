# Bugs of 0.4.0, and those found since

Names are those of the independent testers' scripts. K numbers come from the project's own records, R numbers from benchmark runs,
and D numbers are disagreements between documents.

## Open, with an expected-to-fail test

| Bug | Test | Journal |
|---|---|---|
| `import_older_delete_wins`, the rest: rows that an earlier release imported; no fix is possible | `VersionedImportTest` | [entry](import-older-delete-wins.md) |
| K8, below half of the minimum free space | `LocalObjectStoreTest` | [entry](k8-linked-cache-copy.md) |
| K35: a lost segment delays erasure | `DamageRecordsTest` | [entry](k35-lost-segment-delays-erasure.md) |
| K23, the rest: an earlier release's segment that is lost before its rewrite; no fix is possible | `LostSegmentTest` | [entry](lost-segment-refuses-later-collections.md) |
| K36, the rest: earlier releases' uploads on a server that does not list them; no fix is possible | `S3FaultTest` | [entry](k36-garbage-collection-misses-objects.md) |
| K42, the rest: readers wait for a paused shard | `SlowLinkTest` | [entry](k42-paused-shard.md) |
| K57, the rest: other collections' writes end the pinned feed of a collection with writes | `ErasuresTest` | [entry](k57-other-writes-end-pinned-feed.md) |
| K46: a new cluster lacks its later capacity | `NewClusterTest` | [entry](r2-new-cluster.md) |
| K48: latency in overload; the test covers writes, and a fix was reverted | `WriteCreditsTest` | [entry](k48-commit-latency-in-overload.md) |
| `purge_fills_disk_and_stops_writes`, the rest: a partition that is larger than the space above the minimum | `RewriteAdmissionTest` | [entry](purge-fills-disk.md) |
| Queries with permits bypass a merger's quota | `MergerBacklogTest` | [entry](received-results-exhaust-broker.md) |
| A mixed batch counts as its first collection's upload; also [`mixed_batch_uploads_refuse_scan`](mixed-batch-uploads-refuse-scan.md) | `BatchUploadTest` | [entry](batch-uploads-share-one-quota.md) |
| K51: an import delays other searches | `SearchBesideImportTest` | [entry](k51-import-delays-searches.md) |
| K50, the rest: very large responses in a heap below 1 GiB | `MemoryBudgetTest` | [entry](k50-shared-response-memory.md) |
| K66, K67; the cause is shown in simulation only, and two fixes failed | `ReadQueueTest` | [entry](k66-shedding-sustains-itself.md) |
| K41: refusals after an outage; shown in simulation | `ReadQueueTest` | [entry](k41-refusals-after-an-outage.md) |
| K49, the rest: `large_writes_refused_on_slow_cores`; intermittent, and no fix was attempted | `LimitsTest` | [entry](k49-concurrent-large-writes.md) |
| `waiting_results_hold_permit`, the rest: a reader that stalls before the repeated query | `WaitingSearchPermitTest` | [entry](waiting-results-hold-permit.md) |
| `returned_indexer_stops_flushes`, the rest: two indexers with one name and one address | `IndexerTest` | [entry](returned-indexer-stops-flushes.md) |
| K39's scenario, R3, K40, K69: refusals and latency near capacity | `AvailabilityTest` | [entry](scenario-runs-of-0.5.0.md) |

## Not reproduced

| Bug | What was tried |
|---|---|
| K44, K45, K54, K64, K68 | [Kills, pauses, a drain and rolling restarts](k44-requests-fail-below-capacity.md) on 4 cores, but not near capacity. `AvailabilityTest` accepts no failure. |
| K70, K71 | [Runs with spare cores](scenario-runs-of-0.5.0.md) |
| K63, K65 | [Four trials each](k63-k65-not-reproduced.md), at a lower load |
| A new node's RPC port stopped answering | [44 replacements under faults](leader-crash-during-removal-stops-group.md) |
| With a lost segment, `cluster up` writes no `cluster.json` | `RepairModelTest` starts such a cluster |

## Fixed: bugs with a script

The scripts cover K1, K2, K4, K9, K11, K13, K14, K16, K19, K25, K30, K56 and K59.

| Bug | Tests |
|---|---|
| [clients/attempt_timeout](attempt-timeout.md) | `TidemarkClientTest`, `test_transport.py` |
| [clients/drop_retried_twice](drop-retried-twice.md) | `CollectionDropTest`, `CatalogTest` |
| [clients/export_colliding_attribute_names](export-colliding-attribute-names.md) | `InputFormatsTest`, `RequestValuesTest` |
| [clients/failed_export_imports_as_empty](failed-export-imports-as-empty.md) | `InputFormatsTest` |
| [clients/http_1_0_error_message](http-1-0-error-message.md) | `RequestFramingTest` |
| [clients/import_backslash_values](import-backslash-values.md) | `InputFormatsTest` |
| [clients/import_bad_row_position](import-bad-row-position.md) | `InputFormatsTest` |
| [clients/import_concatenated_csv](import-concatenated-csv.md) | `InputFormatsTest` |
| [clients/import_gzip_partial](import-gzip-partial.md) | `InputFormatsTest` |
| [clients/import_list_cells](import-list-cells.md) | `InputFormatsTest` |
| [clients/import_microsecond_versions](import-microsecond-versions.md) | `VersionedImportTest` |
| [clients/import_missing_deleted_column](import-missing-deleted-column.md) | `InputFormatsTest` |
| [clients/import_resume_changed_input](import-resume-changed-input.md) | `VersionedImportTest` |
| [clients/import_skipped_row_patches](import-skipped-row-patches.md) | `VersionedImportTest` |
| [clients/java_mutable_requests](java-mutable-requests.md) | `RequestValuesTest` |
| [clients/java_write_retried_after_proxy_408](java-write-retried-after-proxy-408.md) | `TidemarkClientTest`, `test_transport.py` |
| [clients/python_write_at_broker_stop](python-write-at-broker-stop.md) | `test_transport.py` |
| [clients/search_command_input](search-command-input.md) | `CommandOutcomeTest` |
| [clients/stopping_broker_abandons_write](stopping-broker-abandons-write.md) | `BrokerShutdownTest` |
| [clients/url_path_ignored](url-path-ignored.md) | `TidemarkClientTest`, `test_transport.py` |
| [faults/clock_jump_after_controller_outage](clock-jump-after-controller-outage.md) | `ClockFailoverTest` |
| [faults/cut_off_indexer_keeps_partitions](cut-off-indexer-keeps-partitions.md) | `FlushMonitorTest`, `PlacementPlannerTest` |
| [faults/feed_crosses_drop](feed-crosses-drop.md) | `CollectionDropTest`, `CatalogTest` |
| [faults/k11_paused_broker_overwrites_import](k11-paused-broker-overwrites-import.md) | `InterruptedImportTest`, `FencedWriterTest`, `RemoteLogClientTest` |
| [faults/k16_vector_pages_omit_documents](k16-vector-pages-omit-documents.md) | `VectorSearchTest` |
| [faults/k19_search_uses_dropped_settings](k19-search-uses-dropped-settings.md) | `CollectionDropTest` |
| [faults/k25_damaged_leader_segment](k25-damaged-leader-segment.md) | `DamagedFileTest` |
| [faults/k2_request_commits_without_patch](k2-request-commits-without-patch.md) | `ConcurrentPatchTest`, `AttributeGrowthHistoryTest`, `PatchGuardTest` |
| [faults/k59_wall_clock_expires_cursor](k59-wall-clock-expires-cursor.md) | `SearchTest`, `ClockFailoverTest` |
| [faults/patch_across_recreation](patch-across-recreation.md) | `PatchGuardTest` |
| [faults/paused_reader_refuses_writes](paused-reader-refuses-writes.md) | `ReaderPoolTest` |
| [faults/power_cycled_node_never_rejoins](power-cycled-node-never-rejoins.md) | `ConnectionTimeoutTest` |
| [faults/quick_restarts_expire_cursor](quick-restarts-expire-cursor.md) | `SearchTest` |
| [faults/reader_without_brokers_not_replaced](reader-without-brokers-not-replaced.md) | `PlacementPlannerTest`, `ReaderPoolTest` |
| [faults/reader_without_store_refuses_writes](reader-without-store-refuses-writes.md) | `ReaderPoolTest`, `StalledReplicaTest`, `InstallationProgressTest`, `PlacementPlannerTest` |
| [faults/six_log_nodes_share_shards](six-log-nodes-share-shards.md) | `OperatorCommandsTest` |
| [faults/slow_follower_never_catches_up](slow-follower-never-catches-up.md) | `SlowFollowerTest` |
| [faults/slow_link_never_reads_large_write](slow-link-never-reads-large-write.md) | `SlowLinkTest` |
| [faults/unreachable_leader_keeps_leading](unreachable-leader-keeps-leading.md) | `LeaderProgressTest` |
| [limits/attribute_names_break_all_searches](attribute-names-break-all-searches.md) | `FieldNameTest` |
| [limits/batched_deletes_exhaust_broker](batched-deletes-exhaust-broker.md) | `BodyParserTest` |
| [limits/change_feed_exhausts_broker](change-feed-exhausts-broker.md) | `FeedPageBudgetTest` |
| [limits/chunk_size_line_returns_500](chunk-size-line-returns-500.md) | `RequestFramingTest` |
| [limits/chunked_body_exhausts_broker](chunked-body-exhausts-broker.md) | `RequestFramingTest` |
| [limits/colliding_ids_stall_readers](colliding-ids-stall-readers.md) | `CollidingKeysTest` |
| [limits/filter_ignores_timeout](filter-ignores-timeout.md) | `CallExecutorTest` |
| [limits/highlight_blocks_broker](highlight-blocks-broker.md) | `HitAnnotatorTest` |
| [limits/long_attribute_name_stalls_readers](long-attribute-name-stalls-readers.md) | `ResolvedMutationTest` |
| [limits/numbered_attribute_names_refused](numbered-attribute-names-refused.md) | `FieldNameTest` |
| [limits/parsed_filters_exhaust_broker](parsed-filters-exhaust-broker.md) | `BodyParserTest` |
| [log/broker_cut_off_from_controller_leader](broker-cut-off-from-controller-leader.md) | `ControllerClusterTest` |
| [log/controller_clock_drift](controller-clock-drift.md) | `ClockFailoverTest` |
| [log/crash_during_snapshot_install](crash-during-snapshot-install.md) | `SnapshotContinuityTest` |
| [log/damage_below_snapshot](damage-below-snapshot.md) | `SnapshotContinuityTest` |
| [log/damaged_leader_snapshot](damaged-leader-snapshot.md) | `DamagedFileTest` |
| [log/empty_or_missing_raft_file](empty-or-missing-raft-file.md) | `DamagedFileTest` |
| [log/failed_open_leaks_direct_memory](failed-open-leaks-direct-memory.md) | `MemberStartTest` |
| [log/feed_reads_exhaust_leader_heap](feed-reads-exhaust-leader-heap.md) | `EntryReaderTest` |
| [log/recovery_bound_of_lost_member](recovery-bound-of-lost-member.md) | `MemberExclusionTest` |
| [log/restart_replay_heap](restart-replay-heap.md) | `MemberStartTest` |
| [log/stale_entries_below_snapshot](stale-entries-below-snapshot.md) | `SnapshotContinuityTest`, `ReplicaAgreementTest`, `DivergedMemberTest` |
| [log/stalled_leader_disk](stalled-leader-disk.md) | `LeaderProgressTest` |
| [log/timestamps_lag_after_outage](timestamps-lag-after-outage.md) | `ClockFailoverTest` |
| [log/wait_healthy_with_reader_and_indexer](wait-healthy-with-reader-and-indexer.md) | `ClusterHealthTest` |
| [operator/accepted_loss_client_versions](accepted-loss-client-versions.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [operator/cluster_up_kills_cluster_with_lost_segment](cluster-up-kills-cluster-with-lost-segment.md) | `OperatorCommandsTest` |
| [operator/controller_outage_during_restore_truncates_log](controller-outage-during-restore-truncates-log.md) | `LogRetentionTest` |
| [operator/drop_does_not_free_full_store](drop-does-not-free-full-store.md) | `IndexerDiskSpaceTest` |
| [operator/history_segment_not_rebuilt](history-segment-not-rebuilt.md) | `HistoryRepairTest` |
| [operator/inode_exhaustion_stops_writes](inode-exhaustion-stops-writes.md) | `FullDiskRecoveryTest`, `FreeInodesTest` |
| [operator/k13_open_file_damage](k13-open-file-damage.md) | `OpenFileDamageTest` |
| [operator/k14_controller_rollback](k14-controller-rollback.md) | `RollbackGuardTest`, `RollbackGateTest` |
| [operator/k1_patch_copies_damaged_row](k1-patch-copies-damaged-row.md) | `OpenFileDamageTest` |
| [operator/k4_empty_controllers_copy_stale_third](k4-empty-controllers-copy-stale-third.md) | `ControllerRollbackTest`, `RollbackGuardTest` |
| [operator/k56_repair_ends_pinned_snapshot](k56-repair-ends-pinned-snapshot.md) | `HistoryRepairTest` |
| [operator/k9_stale_store_copy](k9-stale-store-copy.md) | `StoreOwnershipTest` |
| [operator/log_hold_ends_during_restore](log-hold-ends-during-restore.md) | `LogRetentionTest` |
| [operator/low_disk_reload_without_peer](low-disk-reload-without-peer.md) | `ReaderDiskSpaceTest` |
| [operator/mistyped_bucket_stops_flushes](mistyped-bucket-stops-flushes.md) | `ClusterIdentityTest`, `S3FaultTest`, `PlacementPlannerTest` |
| [operator/recent_backup_after_backlog](recent-backup-after-backlog.md) | `ControllerSimulationTest`, `LogRetentionTest` |
| [operator/recover_after_repair_omits_documents](recover-after-repair-omits-documents.md) | `RecoveryPointTest`, `HistoryRepairTest` |
| [operator/recover_reports_old_timestamp](recover-reports-old-timestamp.md) | `CheckpointWriterTest` |
| [operator/repair_after_loss_deletes_documents](repair-after-loss-deletes-documents.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [operator/restore_keeps_reader_runs](restore-keeps-reader-runs.md) | `DeltaCheckpointTest` |
| [operator/restore_loses_history_only_output](restore-loses-history-only-output.md) | `HistoryRepairTest` |
| [operator/restore_loses_merged_history](restore-loses-merged-history.md) | `HistoryRepairTest` |
| [operator/store_errors_after_restore_truncate_log](store-errors-after-restore-truncate-log.md) | `LogRetentionTest`, `StoreInventoryTest` |
| [operator/upgrade_with_older_segments](upgrade-with-older-segments.md) | `UpgradeTest` |
| [operator/wait_healthy_after_broker_removal](wait-healthy-after-broker-removal.md) | `OperatorCommandsTest` |
| [reader/full_disk_exhausts_reader_heap](full-disk-exhausts-reader-heap.md) | `FailedSealTest` |
| [reader/parallel_flushes_exhaust_indexer](parallel-flushes-exhaust-indexer.md) | `TaskHeapBudgetTest` |
| [reader/patch_gets_snapshot_expired](patch-gets-snapshot-expired.md) | `PatchGuardTest` |
| [reader/reader_disk_blocks_erasure](reader-disk-blocks-erasure.md) | `ReaderDiskSpaceTest` |
| [reader/run_merge_hides_damage](run-merge-hides-damage.md) | `OpenFileDamageTest` |
| [search/cjk_phrase_punctuation](cjk-phrase-punctuation.md) | `SearchSemanticsTest` |
| [search/contraction_matches_other_word](contraction-matches-other-word.md) | `SearchSemanticsTest` |
| [search/exclusion_only_client_vectors](exclusion-only-client-vectors.md) | `SearchSemanticsTest` |
| [search/highlight_drops_boundary_match](highlight-drops-boundary-match.md) | `HighlighterTest` |
| [search/large_tickets_fail_highlight](large-tickets-fail-highlight.md) | `TokenLocationCostTest`, `HighlighterTest` |
| [search/thai_phrase_across_words](thai-phrase-across-words.md) | `SearchSemanticsTest` |
| [search/ubiquitous_term_loses_hits](ubiquitous-term-loses-hits.md) | `DecodeKernelsTest`, `ExtremeWeightTest` |

## Fixed: new finds

| Bug | Tests |
|---|---|
| [restore_deletes_the_backup](checkpoint-repair.md), and the lead of two old copies | `CheckpointRepairTest`, `StoreFaultSimulationTest` |
| [restore_before_loss_drops_patched_documents, accepted_loss_drops_surviving_versions, pinned_log_repair_undoes_loss, and the rest of restore_across_upgrade_loses_history](checkpoint-repair.md) | `SegmentLossTest`, `LostSegmentWriteTest`, `DamagedStoreTest` |
| [unreadable_copy_of_lost_object](unreadable-cached-file.md) | `UnreadableCopyTest` |
| [accepted_loss_applies_rejected_upsert](accepted-loss-applies-rejected-upsert.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [accepted_loss_drops_unlisted_patches](accepted-loss-drops-unlisted-patches.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [accepted_loss_revives_versioned_deletes](accepted-loss-revives-versioned-deletes.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [backlog_never_frees_full_disk](backlog-never-frees-full-disk.md) | `LogRetentionTest` |
| [batch_bodies_bypass_collection_share](batch-bodies-bypass-collection-share.md) | `StalledClientTest` |
| [batch_holds_finished_permits](batch-holds-finished-permits.md) | `StalledClientTest` |
| [batch_uploads_share_one_quota](batch-uploads-share-one-quota.md) | `StalledClientTest` |
| [batched_small_responses_exhaust_broker](batched-small-responses-exhaust-broker.md) | `StalledClientTest` |
| [blocked_reads_fill_shared_window](blocked-reads-fill-shared-window.md) | `ReadQueueTest` |
| [broker_cut_off_from_shard_leaders](broker-cut-off-from-shard-leaders.md) | `SlowLinkTest` |
| [busy_import_misses_accepted_loss](import-misses-accepted-loss.md) | `ImportOutageTest` |
| [chunked_searches_refuse_other_collections](chunked-searches-refuse-other-collections.md) | `StalledClientTest` |
| [cluster_up_kills_long_migration](cluster-up-kills-long-migration.md) | `OperatorCommandsTest` |
| [collection_takes_two_memory_shares](collection-takes-two-memory-shares.md) | `MemoryBudgetTest` |
| [commands_exit_zero_on_failure](commands-exit-zero-on-failure.md) | `CommandOutcomeTest` |
| [commit_limit_outlives_overload](k48-commit-latency-in-overload.md) | None; the change was reverted |
| [compacted_log_blocks_repair](compacted-log-blocks-repair.md) | `StoreRepairTest` |
| [connection_close_ignored](connection-close-ignored.md) | `RequestFramingTest` |
| [console_age_freezes](console-age-freezes.md) | `states.test.js` |
| [console_reload_changes_collection](console-reload-changes-collection.md) | `states.test.js` |
| [console_slider_skipped_timestamps](console-slider-skipped-timestamps.md) | `states.test.js` |
| [controller_memory_limit_reported_healthy](controller-memory-limit-reported-healthy.md) | `ControllerMemoryTest`, `ClusterHealthTest` |
| [cursor_and_feed_cross_restore](cursor-and-feed-cross-restore.md) | `DiskRestoreTest` |
| [export_of_largest_attribute](export-of-largest-attribute.md) | `InterruptedImportTest`, `VersionedImportTest` |
| [facet_responses_exhaust_broker](facet-responses-exhaust-broker.md) | `StalledClientTest` |
| [failed_vote_stops_candidate](failed-vote-stops-candidate.md) | `FullDiskRecoveryTest` |
| [feed_polls_close_uploads](feed-polls-close-uploads.md) | `FeedPageBudgetTest` |
| [feed_reads_close_controller_stream](bounded-controller-streams.md) | `LargeReplyTest` |
| [feed_crosses_recover](publish-at-one-timestamp.md) | `CollectionReplacementTest` |
| [fetch_burst_delays_other_collections](fetch-burst-delays-other-collections.md) | `FetchBurstTest`, `InboundStreamTest` |
| [full_disk_empties_raft_meta](full-disk-empties-raft-meta.md) | `TermFileTest` |
| [full_log_node_never_rejoins](full-log-node-never-rejoins.md) | `FullDiskRecoveryTest` |
| [full_stop_ends_log_hold](full-stop-ends-log-hold.md) | `LogRetentionTest` |
| [history_repair_revives_deleted_documents](history-repair-revives-deleted-documents.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [hung_indexer_disk_keeps_partitions](hung-indexer-disk-keeps-partitions.md) | `FlushMonitorTest` |
| [hung_member_blocks_replacement](hung-member-blocks-replacement.md) | `GroupCoordinatorTest` |
| [idle_compaction_passes_restore_check](idle-compaction-passes-restore-check.md) | `ShardComparisonTest`, `DiskRestoreTest` |
| [idle_cut_off_indexer_holds_log](idle-cut-off-indexer-holds-log.md) | `StoreInventoryTest` |
| [idle_priority_process_starves_flushes](pacing-delays-steady-flushes.md) | `DeferrableWorkShareTest` |
| [import_checkpoint_crosses_restore](import-checkpoint-crosses-restore.md) | `ImportOutageTest` |
| [import_delete_scan_expires](import-delete-scan-expires.md), [import_delete_scan_stalls_on_slow_link](import-delete-scan-on-slow-link.md) | The scan is [deleted](version-unit.md) |
| [import_downloads_feed_on_slow_link](import-lease-search-on-slow-link.md) | `FencedWriterTest` |
| [import_drops_dash_row_after_blank](import-dash-row-after-blank.md) | `InputFormatsTest` |
| [import_extra_empty_cell](import-extra-empty-cell.md) | `InputFormatsTest` |
| [import_false_refusals](import-false-refusals.md) | `InputFormatsTest` |
| [import_list_unescapes_text](import-list-unescapes-text.md) | `InputFormatsTest` |
| [import_markdown_rule_row](import-markdown-rule-row.md) | `InputFormatsTest` |
| [import_markdown_rule_without_outer_bars](import-markdown-rule-row.md) | `InputFormatsTest` |
| [import_misread_cells](import-misread-cells.md) | `InputFormatsTest` |
| [import_misses_loss_during_final_wait](import-misses-loss-during-final-wait.md) | `ImportOutageTest` |
| [import_mysql_output](import-mysql-output.md) | `InputFormatsTest` |
| [import_null_hides_nested_column](import-null-hides-nested-column.md) | `InputFormatsTest` |
| [import_null_takes_attribute](import-null-takes-attribute.md) | `InputFormatsTest` |
| [import_older_delete_wins](import-older-delete-wins.md) | `VersionedImportTest` |
| [import_older_delete_wins_after_replacement](import-older-delete-wins.md) | `VersionedImportTest` |
| [import_psql_continuation](import-psql-continuation.md) | `InputFormatsTest` |
| [import_python_containers](import-python-containers.md) | `ListCellsTest` |
| [import_r_vectors](import-r-vectors.md) | `InputFormatsTest` |
| [import_range_row_blocks_resume](import-r-range.md) | `InputFormatsTest` |
| [import_refuses_valid_rows](import-refuses-valid-rows.md) | `InputFormatsTest` |
| [import_renamed_second_header](import-renamed-second-header.md) | `InputFormatsTest` |
| [import_repeated_header_rule](import-header-rule.md) | `InputFormatsTest` |
| [import_restore_check_downloads_feed](import-restore-check-downloads-feed.md) | `ImportOutageTest`, `TidemarkClientTest` |
| [import_short_rule_after_blank](import-dash-row-after-blank.md) | `InputFormatsTest` |
| [import_splits_other_tuples](import-other-tuples.md) | `ListCellsTest` |
| [invalid_key_line_stops_restart](invalid-key-line-stops-restart.md) | `AuthenticatorTest` |
| [java_batch_waits_for_large_response](java-batch-waits-for-large-response.md) | `BatchTest`, `RequestBatcherTest` |
| [large_write_answered_after_timeout](large-write-answered-after-timeout.md) | `WriteTimeoutTest` |
| [leader_crash_during_removal_stops_group](leader-crash-during-removal-stops-group.md) | `MembershipChangeTest` |
| [log_metadata_exhausts_controllers](log-metadata-exhausts-controllers.md) | `ControllerMemberTest`, `ControllerMemoryTest` |
| [long_copy_after_repair_loses_documents](slow-store-copy.md) | `CheckpointHoldTest` |
| [lost_legacy_segment_refuses_later_collections](lost-legacy-segment-refuses-later-collections.md) | `LostSegmentTest` |
| [lost_legacy_segment_stops_all_flushes](lost-legacy-segment-stops-all-flushes.md) | `SegmentLossTest` |
| [lost_member_counts_in_four](lost-member-counts-in-four.md) | `MembershipChangeTest` |
| [lost_member_elects_stale_leader](lost-member-elects-stale-leader.md) | `MembershipChangeTest` |
| [lost_segment_blocks_unrelated_repair](lost-segment-blocks-unrelated-repair.md) | `SegmentLossTest` |
| [lost_segment_refuses_later_collections](lost-segment-refuses-later-collections.md) | `LostSegmentTest` |
| [many_shards_delay_log_failover](many-shards-delay-log-failover.md) | `MemberHealthTest` |
| [new_reader_accepts_stale_copy](new-reader-accepts-stale-copy.md) | `StoreOwnershipTest` |
| [newer_log_disk_lacks_retained_changes](newer-log-disk-lacks-retained-changes.md) | `ShardComparisonTest`, `DiskRestoreTest` |
| [newer_log_disk_truncates_restore](newer-log-disk-lacks-retained-changes.md) | `ShardComparisonTest`, `DiskRestoreTest` |
| [normalization_outlasts_deadline](large-tickets-fail-highlight.md) | `HighlighterTest` |
| [old_location_takes_store_back](old-location-takes-store-back.md) | `StoreOwnershipTest` |
| [phrase_cursor_across_upgrade](phrase-cursor-across-upgrade.md) | `CursorCodecTest` |
| [prefetched_pages_exhaust_consumer](prefetched-pages-exhaust-consumer.md) | `PrefetchTest` |
| [purge_fills_disk_and_stops_writes](purge-fills-disk.md) | `RewriteAdmissionTest` |
| [purge_leaves_reader_upload](purge-leaves-reader-upload.md) | `GarbageCollectorTest` |
| [purge_leaves_upload_of_replaced_segment](purge-leaves-upload-of-replaced-segment.md) | `GarbageCollectorTest` |
| [purge_skips_unused_raft_files](purge-skips-unused-raft-files.md) | `OperatorCommandsTest` |
| [quoted_han_word_reads_all_text](quoted-han-word-reads-all-text.md) | `ConditionalSearchTest` |
| [quoted_name_with_apostrophe](quoted-name-with-apostrophe.md) | `PhraseTermsTest` |
| [reader_restart_blocks_erasure](reader-restart-blocks-erasure.md) | `ReaderErasureTest` |
| [received_results_exhaust_broker](received-results-exhaust-broker.md) | `MergerBacklogTest`, `LargeFetchTest` |
| [recover_after_accepted_loss](recover-after-accepted-loss.md) | `RecoveryPointTest` |
| [recover_stops_at_largest_patch](export-of-largest-attribute.md) | `InterruptedImportTest` |
| [repeated_import_overwritten](repeated-import-overwritten.md) | `FencedWriterTest`, `InterruptedImportTest` |
| [repeated_restore_returns_attributes](import-skipped-row-patches.md) | `VersionedImportTest` |
| [response_encoding_blocks_broker](response-encoding-blocks-broker.md) | `ClientConnectionTest` |
| [restarted_indexer_deletes_last_copy](restarted-indexer-deletes-last-copy.md) | `StoreRepairTest` |
| [restore_across_upgrade_loses_history](restore-across-upgrade-loses-history.md) | `HistoryRepairTest` |
| [restore_after_accepted_loss](restore-after-accepted-loss.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [restore_at_new_location_never_ends](restore-at-new-location-never-ends.md) | `UnusableCacheTest` |
| [restore_with_slow_clock](restore-with-slow-clock.md) | `RollbackGuardTest` |
| [restore_with_truncated_objects](restore-with-truncated-objects.md) | `StoreInventoryTest` |
| [resumed_import_misses_accepted_loss](import-misses-accepted-loss.md) | `DamagedStoreTest` |
| [return_to_0_3_backup_never_confirmed](restore-without-marker-not-confirmed.md) | `RollbackGuardTest` |
| [returned_indexer_stops_flushes](returned-indexer-stops-flushes.md) | `NodeRegistryTest`, `IndexerTest` |
| [rolling_upgrade_cjk_phrases](rolling-upgrade-cjk-phrases.md) | `RpcNamespaceTest` |
| [search_command_null_bound](search-command-null-bound.md) | `CommandOutcomeTest` |
| [second_acceptance_ignores_choice](second-acceptance-ignores-choice.md) | `DamageRecordsTest` |
| [second_loss_ends_other_collections_pins](second-loss-ends-other-collections-pins.md) | `accept-loss` is [deleted](checkpoint-repair.md); `SegmentLossTest` |
| [selected_attributes_block_broker](selected-attributes-block-broker.md) | `FieldSelectionAllocationTest` |
| [shard_added_again_after_restore](shard-added-again-after-restore.md) | `ShardComparisonTest`, `DiskRestoreTest` |
| [shard_reports_grow_without_cuts](shard-reports-grow-without-cuts.md) | `ShardStateTest` |
| [slow_broker_link_repeats_write](slow-broker-link-repeats-write.md) | `SlowLinkTest` |
| [slow_clock_restore_not_confirmed](slow-clock-restore-not-confirmed.md) | `RollbackGuardTest` |
| [slow_download_disconnected](slow-download-disconnected.md) | `StalledClientTest` |
| [slow_leader_link_keeps_readers_stale](slow-leader-link-keeps-readers-stale.md) | `MemberHealthTest`, `ControllerClusterTest` |
| [slow_link_never_ends_replacement](slow-link-never-ends-replacement.md) | `SlowFollowerTest` |
| [slow_scans_exhaust_broker](slow-scans-exhaust-broker.md) | `StalledClientTest` |
| [spare_without_store_delays_replacement](spare-without-store-delays-replacement.md) | `StalledReplicaTest` |
| [stale_copy_at_another_endpoint](stale-copy-at-another-endpoint.md) | `StoreOwnershipTest` |
| [stalled_deletes_stop_checkpoints](stalled-deletes-stop-catalog-backups.md) | `GarbageCollectorTest` |
| [stalled_requests_to_controller_not_relayed](stalled-requests-to-controller-not-relayed.md) | `ControllerClusterTest` |
| [starting_indexer_keeps_name](starting-indexer-keeps-name.md) | `NodeRegistryTest` |
| [stop_not_announced_to_slow_calls](stop-not-announced-to-slow-calls.md) | `BrokerShutdownTest` |
| [stopped_reader_deletes_last_copy](stopped-reader-deletes-last-copy.md) | `LostSegmentTest` |
| [store_copy_of_over_an_hour](slow-store-copy.md) | `CheckpointWriterTest` |
| [store_outage_blocks_other_roles](store-outage-blocks-other-roles.md) | `OperatorCommandsTest` |
| [striped_permits_refuse_other_collection](striped-permits-refuse-other-collection.md) | `LargeRequestParserTest` |
| [temporary_file_read_as_upload_id](temporary-file-read-as-upload-id.md) | `S3ObjectStoreTest` |
| [touched_cache_refuses_later_searches](touched-cache-refuses-searches.md) | `OpenFileDamageTest` |
| [truncated_open_file_returns_500](truncated-open-file-returns-500.md) | `DamagedMappingTest` |
| [two_stalled_indexers_block_third](two-stalled-indexers-block-third.md) | `PlacementPlannerTest` |
| [unlinked_file_never_scrubbed](unlinked-file-never-scrubbed.md) | `DamagedMappingTest` |
| [unreadable_cached_file_not_replaced](unreadable-cached-file.md) | `UnreadableCopyTest` |
| [unreadable_object_aborts_inventory](unreadable-object-aborts-inventory.md) | `StoreInventoryTest` |
| [versioned_import_snapshot_expires](versioned-import-snapshot-expires.md) | `ImportOutageTest` |
| [wait_healthy_ignores_low_log_disk](wait-healthy-ignores-low-log-disk.md) | `ClusterHealthTest` |
| [waiting_filters_refuse_other_collections](waiting-filters-refuse-other-collections.md) | `StalledClientTest` |
| [waiting_results_hold_permit](waiting-results-hold-permit.md) | `WaitingSearchPermitTest` |

## Fixed: others

| Bug | Journal |
|---|---|
| `store_copy_outlasts_erasure_delay`: `backup` completes such a copy; one made by hand can still lack segments | [entry](backup-and-recover.md) |
| An interrupted `recover` served part of a collection, and `--overwrite` mixed histories | [entry](backup-and-recover.md) |
| Text conditions emptied the vector window; a lane of weight 0 added hits; a listing ended after 100 matches | [entry](hybrid-conditions.md) |
| A suspended broker could answer stale | [entry](suspended-broker.md) |
| HTTPS connections waited for reverse DNS | [entry](https-waits-for-reverse-dns.md) |
| A broker's warm-up competed with clients | [entry](warm-up-competes-with-clients.md) |
| A feed skipped writes after a restore with slow clocks; a second restore was not confirmed; K10, the rest | [entry](rollbacks-and-foreign-disks.md) |
| A purge ignored a second reader with the same name | [entry](bugs/duplicate-node-names.md) |
| No leader on slow disks; a member reported a term that it had not stored | [entry](elections-on-slow-disks.md) |
| The log's load collected on one member; a log node's heap grew without cuts | [entry](log-load-in-wide-clusters.md) |
| K6: `recover` now fails if it restored a part of a request | [entry](recover-after-repair-omits-documents.md) |
| K10 | [entry](k10-foreign-log-disks-confirm-each-other.md) |
| The repair of an ordinary segment that spans a loss ended snapshots | [entry](k56-repair-ends-pinned-snapshot.md) |
| An acceptance removed the versions of documents in a newer damaged segment's merge inputs | [entry](accepted-loss-drops-surviving-versions.md) |
| K12 | [entry](raft-configuration-checksum.md) |
| K15 | [entry](k15-feed-omits-accepted-loss.md) |
| K17: excerpts and quoted single characters | [entry](cjk-phrase-punctuation.md) |
| K20, K21, K61, and the console's twelve faults | [entry](console-false-states.md) |
| K23 | [entry](k23-lost-segment-refuses-partition.md) |
| K24 | [entry](one-low-log-disk-stops-writes.md) |
| K26 | [entry](vote-after-member-replacement.md) |
| K29: cursors | [entry](k29-cursors-of-earlier-releases.md) |
| K31: pins | [entry](k31-one-key-takes-all-pins.md) |
| K47, shown in simulation only | [entry](k47-read-queue-sheds-below-capacity.md) |
| K52, shown in simulation only | [entry](k52-one-way-cut-at-merger.md) |
| K60, without nested JSON | [entry](import-ordinary-files.md) |
| R1; its cause is inferred | [entry](r1-resets-cut-nodes-off.md) |
| K28; the power loss was not run again | [entry](k28-short-cache-files.md) |
| K36 | [entry](k36-garbage-collection-misses-objects.md) |
| K42, for writes | [entry](k42-paused-shard.md) |
| K43; the recorded extreme was not reproduced | [entry](k43-reader-rejoin.md) |
| K49 | [entry](k49-concurrent-large-writes.md) |
| K39: the indexer's share of the cores | [entry](k39-drain-takes-cores.md) |
| K53 | [entry](k53-nested-runs.md) |
| K55; the recorded extreme was not reproduced | [entry](k55-late-min-ts-refusal.md) |
| K58, on Linux | [entry](k58-write-as-port-closes.md) |
| K62; its cause is inferred | [entry](k62-warm-up-floods-a-busy-cluster.md) |
| R2 | [entry](r2-new-cluster.md) |
| R4 | [entry](r4-reader-heap-grows.md) |
| `MergerFaultTest` on 4 cores | [entry](searches-yield-to-compilers.md) |
| One partition's recall at 1,000 partitions | [entry](partition-recall-at-1000-partitions.md) |
| A copy of the store from before a second `accept-loss` | [entry](restore-after-replayed-loss.md) |
| A slow copy of the store | [entry](slow-store-copy.md) |
| An election raced with a vote | [entry](election-races-with-vote.md) |
| A lost member completed a majority | [entry](lost-member-completes-majority.md) |
| An empty bucket got the marker | [entry](empty-bucket-gets-marker.md) |
| An idle indexer stopped garbage collection | [entry](idle-indexer-stops-garbage-collection.md) |
| Replicas reloaded together after a repair | [entry](incomplete-replicas-reload-together.md) |
| An unreadable object stopped all flushes | [entry](unreadable-object-stops-all-flushes.md) |
| A spare log node kept shard files | [entry](spare-log-node-keeps-shard-files.md) |
| A linked cache blocked a purge | [entry](symlinked-cache-blocks-purge.md) |
| A linked log directory was not erased | [entry](linked-log-directory-not-erased.md) |
| `wait-healthy` ignored damaged objects | [entry](wait-healthy-ignores-damaged-objects.md) |
| A batch of large responses had no success | [entry](batch-of-large-responses-all-refused.md) |
| A small collection was refused in overload | [entry](small-collection-refused-in-overload.md) |
| Valid requests were refused | [entry](valid-requests-refused.md) |
| A JSON number changed as text | [entry](import-number-spelling.md) |
| An empty JSON vector was refused | [entry](import-empty-vector.md) |
| A rebuild of history omitted rows | [entry](history-rebuild-omits-rows.md) |
| A fresh read got `snapshot_expired` during a loss | [entry](fresh-read-expires-during-loss.md) |
| An indexer without the new mount took a moved store back | [entry](old-location-takes-store-back.md) |
| A body's commit deadline overrode an earlier one | [entry](body-deadline-overrides-query.md) |
| R's `1:3` became one list value | [entry](import-r-range.md) |
| A document at two size limits could not be restored | [entry](import-marker-at-both-limits.md) |
| The checker of `delta-backlog` failed | [entry](delta-backlog-check-fails.md) |
| Query tokens with one hash | [entry](colliding-query-tokens.md) |

## No broken promise

| Bug | Reason |
|---|---|
| K3, K5, K22 | Two members of one group are lost or down. |
| K7 | The store has the only durable copy, and lost it. |
| K9, the rest | An older copy at the store's own location is the documented restore. |
| K17, the rest | Phrases of several words compare words, not variants, as `docs/search.md` defines. |
| K18 | No effect is known, and timestamps would need to name their cluster. |
| K27 | No lifetime bug is known. |
| K29, the rest; `rolling_upgrade_stops_cluster`, `rolling_upgrade_stops_old_controllers`, `java_client_refused_by_old_broker` | The changelog requires a full stop for this upgrade, and the cluster before its clients. |
| K31, the rest; K32, K33, K34, K37 | They need quotas, revocation, key distribution or encryption; `docs/security.md` and P9 state them. |
| K38 | A scale target, not a promise about answers; the README says that it is not shown. |
| `returned_member_completes_no_majority` | One member is marked lost, and a second is down; [entry](lost-member-completes-majority.md). |
| K41, the frozen partition | No replica is left, and P8 covers the loss of one. |
| The `min_ts` of a write that a return to a backup gave up gets an answer | It is a lower bound for `snapshot_ts`; [entry](cursor-and-feed-cross-restore.md). |
| Two `min_ts_not_reached` after faults had ended | They waited for their own collection's 2 MB write. |
| `04-MAR-65` is in 2065; absolute-form URLs are refused; a future `after_ts` is echoed | The first is documented, the second is not offered, and the third skips no change. |
| `recover` does not fall back to an older catalog | It names the damage and exits with 1. |
| Highlights of the largest page exceed the default timeout | The refusal is timely, and a longer timeout succeeds; [entry](large-tickets-fail-highlight.md). |
| An unreadable object holds the log | The log may be its only repair source; [entry](unreadable-object-aborts-inventory.md). |
| `silent_lost_member_delays_rejoin` | One member is lost, and a second restarts; [entry](lost-member-completes-majority.md). |
| `accepted_loss_applies_equal_version` | That version sends the lost document again; [entry](accepted-loss-applies-rejected-upsert.md). |
| K72 | A missing check. Histories under faults were checked on one machine only. |

## Leads

| Lead | State |
|---|---|
| `excludedAddresses`, `recordProgress` | Not reproduced on processes; fixed from the code: [entry](recovery-bound-of-lost-member.md), [entry](restart-replay-heap.md) |
| `proposeEntry` | Not reproduced: with both followers' disks frozen for 32 s, the leader stored one entry |
| `reconcileMember` | Fixed: [entry](failed-vote-stops-candidate.md) |
| `sendToLeader` | Not reproduced: spares took over. The relay covers it too. |
| `APPEND_TIMEOUT`, `DATA_TIMEOUT` | Fixed: [entry](slow-broker-link-repeats-write.md), [entry](slow-follower-never-catches-up.md) |
| The feed with a paused shard | Reproduced; needs a lost majority, as K42 does |
| `reportMissingObjects`, `isLogHeld`, `findSnapshot` | Fixed: [entry](restore-with-truncated-objects.md), [entry](full-stop-ends-log-hold.md), [entry](recover-after-accepted-loss.md) |
| A move of the store marks a segment lost | Not reproduced in one run; the false reports are fixed: [entry](k9-stale-store-copy.md) |
| `waitUntilReady` | Fixed: [entry](cluster-up-kills-long-migration.md) |
| `assessReplica` | Fixed for an indexer's disk ([entry](hung-indexer-disk-keeps-partitions.md)) and a reader without the log ([entry](reader-without-log-not-replaced.md)). A reader's hung disk was not tried again. |
| Truncated files, `Scrubber.run`, `EndTimestamps` | Fixed: [entry](truncated-open-file-returns-500.md), [entry](unlinked-file-never-scrubbed.md), [entry](damaged-id-outlives-delete.md) |
| `findPreviousRuns` | Reproduced: the reader replayed its delta, and answered correctly |
| `LARGE_MERGE` | Fixed for the heap: [entry](large-merge-exhausts-heap.md) |
| `scanDocuments` | Fixed: [entry](filter-ignores-timeout.md) |
| `publishSources` | Not reproduced with 400,000 documents |
| Files over 2 GiB; over 2^24 vectors | Not reproduced in process, with 17 million vectors and vector and text files of 2.3 GB or more |
| `sendPage` | Its memory is bounded ([entry](feed-reads-exhaust-leader-heap.md)); a neighbour's refusal was not reproduced |
| `commitWrite` on carrier threads | Fixed from 32 KiB: [entry](batched-deletes-exhaust-broker.md) |
| `offerCall`, `listPins`, `QueryTerms` | Not reproduced with 120 long phrases, 2,000 calls and 256 KiB queries |
| `rankHybridPage`, `unpackMatches`, `splitText` | Fixed: [entry](k16-vector-pages-omit-documents.md), [entry](highlight-drops-boundary-match.md), [entry](exclusion-hyphen-variants.md) |
| Random Unicode texts | No bug: all 60 misses among 600 texts have no tokens |
| `Connection: close`; a 100 MB write | Fixed: [entry](connection-close-ignored.md). The large write gets `payload_too_large`. |
| `/dev/full`, `finishImport` | Fixed: [entry](commands-exit-zero-on-failure.md) |
| `_commit_lock` across `fork` | Not reproduced in 1,413 forks |
| An import's lease on a low disk | Not run; by the code, `DiskSpaceGate` exempts an empty write as it does deletes |
| `runBatch` | Fixed: [entry](java-batch-waits-for-large-response.md) |

New leads, not followed up:

- Seen once each: [a cursor outlived its 20 s by 4.5 s](cursor-outlives-controller-restart.md) across a restart of all controllers; timestamps ran 1.9 s ahead after a controller outage.
- The control of `operator/log_hold_ends_during_restore` once timed out in its setup, waiting for the log's truncation.
- A merge's native memory grows with its rows.
- A reader that named the bucket by another endpoint once exited as a stale copy while repairable objects were missing.
- The controllers' list of retired objects grows while the store refuses deletes.
- A damaged segment holds the log, so the controller's memory limit may eventually stop all writes.
- In one of five runs, a broker that was cut off from the controller's leader served no write for 7 s after its relaying follower was paused. `LeaderRelay` retries failed routes.
- An unreadable newest checkpoint may block an indexer's start.
- Clients that stall within a batch's first 256 bytes share one connection quota.
- Seen once: `min_ts_not_reached` 8 s after the last fault. Refusals came up to 1.4 s late on saturated cores.
- The simulated readers of `benchmarks/fan-out` throw `IndexOutOfBoundsException` before the first trial.
- `exclude-member` with a second fault has not been tried.

## Documents

D1 to D11 are settled, D8 in the documents alone. D5 [assumes ECC memory](verify-once.md). Some tests and limits are
[less strict than in 0.4.0](second-reading-of-changed-tests.md).

# The state of every bug

The [README](../../README.md#known-issues) says what each open bug does. Released formats: 1 at b6b8831, 2 at b09b0e1, 3 at 05dc9b3, 4 at 5b892d3d, 5 at 28d4a6db and 6 at 8aa5356f. The code of 85f56bef wrote `testdata/release/0.6`. [The work towards 0.7](towards-0.7.md) has the costs and checks of the fixes from 3000 on, and says which of them a tester has tried. [The work towards 0.6](towards-0.6.md) has the bugs from 1800 to 2991. Some testers only reran a bug's case, or ran the mended code without reproducing the bug. A fixed bug's file names any limit that is left.

| Bug | Kind | State |
|--:|---|---|
| 3000 | Loss | [Fixed](../bugs/3000-broken-machine-deletes-saves.md) in 0.7 |
| 3001 | Loss | [Fixed](../bugs/3001-deaths-delete-a-save.md) in 0.7 |
| 3002 | Loss | [Fixed](../bugs/3002-low-serial-is-confirmed.md) in 0.7 |
| 3003 | Loss | [Fixed](../bugs/3003-hung-copy-silences-a-run.md) in 0.7 |
| 3004 | Loss | [Fixed](../bugs/3004-copies-stop-a-quiet-run.md) in 0.7 |
| 3005 | Loss | [Fixed](../bugs/3005-pilot-makes-copies-win.md) in 0.7 |
| 3006 | Loss | [Fixed](../bugs/3006-copies-discard-finished-runs.md) in 0.7 |
| 3007 | Wrong answer | [Fixed](../bugs/3007-restart-file-in-a-saved-folder.md) in 0.7 |
| 3008 | Wrong answer | [Fixed](../bugs/3008-stopped-step-is-saved.md) in 0.7 |
| 3009 | Loss | [Fixed](../bugs/3009-save-lacks-a-renamed-output.md) in 0.7 |
| 3010 | Loss | [Fixed](../bugs/3010-background-wait-saves-nothing.md) in 0.7 |
| 3011 | Loss | [Fixed](../bugs/3011-empty-restart-file.md) in 0.7 |
| 3012 | Security | [Fixed](../bugs/3012-saved-path-writes-outside.md) in 0.7 |
| 3013 | Security | [Fixed](../bugs/3013-state-file-follows-a-link.md) in 0.7 |
| 3014 | Hang | [Fixed](../bugs/3014-bad-job-on-a-hung-machine.md) in 0.7 |
| 3015 | Hang | [Fixed](../bugs/3015-failed-job-stays-with-a-hung-copy.md) in 0.7 |
| 3016 | Hang | [Fixed](../bugs/3016-other-tag-gets-no-copy.md) in 0.7 |
| 3017 | Other | [Fixed](../bugs/3017-workers-leave-during-a-pause.md) in 0.7 |
| 3018 | Other | [Fixed](../bugs/3018-jobs-runs-another-tags-save.md) in 0.7 |
| 3019 | Other | [Fixed](../bugs/3019-late-values-stay.md) in 0.7 |
| 3020 | Other | [Fixed](../bugs/3020-saved-folder-loses-modes.md) in 0.7 |
| 3021 | Other | [Fixed](../bugs/3021-notice-flag-ends-an-unlimited-grace.md) in 0.7 |
| 3022 | Other | [Fixed](../bugs/3022-array-in-fortran-order.md) in 0.7 |
| 3030 | Loss | [Fixed](../bugs/3030-full-disk-parks-scripts.md) in 0.7 |
| 3031 | Loss | [Fixed](../bugs/3031-outage-uses-up-the-first-job-wait.md) in 0.7 |
| 3032 | Loss | [Fixed](../bugs/3032-cut-off-node-keeps-busy-workers.md) in 0.7 |
| 3033 | Loss | [Fixed](../bugs/3033-served-worker-leaves-as-unreachable.md) in 0.7 |
| 3034 | Wrong answer | [Fixed](../bugs/3034-broken-worker-fails-long-calls.md) in 0.7 |
| 3035 | Wrong answer | [Fixed](../bugs/3035-native-handler-stores-half-a-result.md) in 0.7 |
| 3036 | Wrong answer | [Fixed](../bugs/3036-rate-ends-a-jobs-loop.md) in 0.7 |
| 3037 | Wrong answer | [Fixed](../bugs/3037-one-bad-job-stops-a-worker.md) in 0.7 |
| 3038 | Wrong answer | [Fixed](../bugs/3038-stage-unknown-while-its-child-starts.md) in 0.7 |
| 3039 | Wrong answer | [Fixed](../bugs/3039-lone-slot-counts-dead-claims.md) in 0.7 |
| 3040 | Wrong answer | [Fixed](../bugs/3040-unfinished-after-the-last-job.md) in 0.7 |
| 3041 | Wrong answer | [Fixed](../bugs/3041-wait-counts-a-parked-job-twice.md) in 0.7 |
| 3042 | Hang | [Fixed](../bugs/3042-failing-space-stalls-the-others.md) in 0.7 |
| 3043 | Hang | [Fixed](../bugs/3043-slow-worker-paces-retries.md) in 0.7 |
| 3044 | Hang | [Fixed](../bugs/3044-retry-waits-for-a-worker-kept-out.md) in 0.7 |
| 3045 | Hang | [Fixed](../bugs/3045-misspelt-read-waits-in-silence.md) in 0.7 |
| 3046 | Other | [Fixed](../bugs/3046-commands-give-up-after-30-s.md) in 0.7 |
| 3047 | Other | [Fixed](../bugs/3047-futures-worker-exits-in-an-outage.md) in 0.7 |
| 3048 | Other | [Fixed](../bugs/3048-put-from-a-pipe-costs-a-try.md) in 0.7 |
| 3049 | Other | [Fixed](../bugs/3049-retry-after-in-a-long-log.md) in 0.7 |
| 3050 | Other | [Fixed](../bugs/3050-done-ignores-its-delay.md) in 0.7 |
| 3060 | Wrong answer | [Fixed](../bugs/3060-constructor-changes-a-library.md) in 0.7 |
| 3061 | Wrong answer | [Fixed](../bugs/3061-setup-is-overwritten.md) in 0.7 |
| 3062 | Wrong answer | [Fixed](../bugs/3062-run-magic-loses-setup.md) in 0.7 |
| 3063 | Wrong answer | [Fixed](../bugs/3063-set-gets-another-order.md) in 0.7, but **a library's own `type(x) is set` is now false,** which is [open](../python/copied-sets.md) and new since 0.6 |
| 3064 | Wrong answer | [Fixed](../bugs/3064-nan-loses-its-identity.md) in 0.7 |
| 3065 | Wrong answer | [Fixed](../bugs/3065-property-of-a-library.md) in 0.7 |
| 3066 | Wrong answer | [Fixed](../bugs/3066-call-reads-workers-arguments.md) in 0.7 |
| 3067 | Wrong answer | [Fixed](../bugs/3067-ordered-dict-loses-attributes.md) in 0.7 |
| 3068 | Wrong answer | [Fixed](../bugs/3068-tag-misses-edits.md) in 0.7 |
| 3069 | Security | [Fixed](../bugs/3069-outcome-holds-the-token.md) in 0.7 |
| 3070 | Hang | [Fixed](../bugs/3070-pool-hangs-its-job.md) in 0.7 |
| 3071 | Hang | [Fixed](../bugs/3071-later-call-cannot-be-cancelled.md) in 0.7 |
| 3072 | Other | [Fixed](../bugs/3072-default-of-setup-is-missing.md) in 0.7 |
| 3073 | Other | [Fixed](../bugs/3073-local-variable-taken-for-a-module.md) in 0.7, but a `set_…` or `add_…` that only changes its argument is refused, as in 0.6 |
| 3074 | Other | [Fixed](../bugs/3074-sets-methods-are-refused.md) in 0.7 |
| 3075 | Other | [Fixed](../bugs/3075-variable-named-by-data.md) in 0.7 |
| 3076 | Other | [Fixed](../bugs/3076-type-hint-stops-a-function.md) in 0.7 |
| 3077 | Other | [Fixed](../bugs/3077-futures-miss-the-sa-scorer.md) in 0.7 |
| 3078 | Other | [Fixed](../bugs/3078-log-handler-loses-its-filter.md) in 0.7 |
| 3090 | Loss | [Fixed](../bugs/3090-one-404-loses-a-part.md) in 0.7 |
| 3091 | Loss | [Fixed](../bugs/3091-error-in-a-200.md) in 0.7 |
| 3092 | Loss | [Fixed](../bugs/3092-unsized-object-loads-as-empty.md) in 0.7 |
| 3093 | Loss | [Fixed](../bugs/3093-export-replaces-a-drained-file.md) in 0.7 |
| 3094 | Loss | [Fixed](../bugs/3094-instants-build-on-a-damaged-layer.md) in 0.7, but damage can go unnoticed for a day |
| 3095 | Loss | [Fixed](../bugs/3095-one-bad-index-loses-every-instant.md) in 0.7 |
| 3096 | Loss | [Fixed](../bugs/3096-rehearsal-takes-over-backups.md) in 0.7 |
| 3097 | Loss | [Fixed](../bugs/3097-fast-clock-prunes-the-history.md) in 0.7, unless most clocks are wrong alike |
| 3098 | Wrong answer | [Fixed](../bugs/3098-file-drain-doubles-rows.md) in 0.7 |
| 3099 | Wrong answer | [Fixed](../bugs/3099-drain-refuses-the-latest-instant.md) in 0.7 |
| 3100 | Wrong answer | [Fixed](../bugs/3100-lost-reply-repeats-a-part.md) in 0.7 for a lost reply, and not for a kill at that moment |
| 3101 | Wrong answer | [Fixed](../bugs/3101-again-swaps-columns.md) in 0.7 |
| 3102 | Wrong answer | [Fixed](../bugs/3102-edit-beside-a-copy.md) in 0.7 |
| 3103 | Wrong answer | [Fixed](../bugs/3103-named-pipes-escape.md) in 0.7 |
| 3104 | Wrong answer | [Fixed](../bugs/3104-sd-export-drops-poses.md) in 0.7 |
| 3105 | Wrong answer | [Fixed](../bugs/3105-sd-export-cuts-names.md) in 0.7 |
| 3106 | Wrong answer | [Fixed](../bugs/3106-sd-gaps-lose-names.md) in 0.7 |
| 3107 | Wrong answer | [Fixed](../bugs/3107-tsv-texts-become-numbers.md) in 0.7 |
| 3108 | Wrong answer | [Fixed](../bugs/3108-recipe-keeps-first-receptor.md) in 0.7 |
| 3109 | Hang | [Fixed](../bugs/3109-full-backup-disk-is-never-pruned.md) in 0.7 |
| 3110 | Other | [Fixed](../bugs/3110-follower-ends-in-an-outage.md) in 0.7 |
| 3111 | Other | [Fixed](../bugs/3111-rows-wait-for-many-backups.md) in 0.7 |
| 3112 | Other | [Fixed](../bugs/3112-refused-backup-stops-drains.md) in 0.7 |
| 3113 | Other | [Fixed](../bugs/3113-drain-skips-the-backup-at-a-stale-node.md) in 0.7 |
| 3114 | Other | [Fixed](../bugs/3114-old-worker-holds-its-job-in-a-restore.md) in 0.7 |
| 3115 | Other | [Fixed](../bugs/3115-refused-drain-holds-tuples.md) in 0.7 |
| 3116 | Other | [Fixed](../bugs/3116-hashes-stored-many-times.md) in 0.7 |
| 3117 | Other | [Fixed](../bugs/3117-small-load-reads-all-hashes.md) in 0.7 |
| 3118 | Other | [Fixed](../bugs/3118-new-rows-refused-for-their-text.md) in 0.7 |
| 3119 | Other | [Fixed](../bugs/3119-frame-refused-for-unused-column.md) in 0.7 |
| 3120 | Other | [Fixed](../bugs/3120-credential-process-is-misread.md) in 0.7 |
| 3130 | Loss | [Fixed](../bugs/3130-timer-decides-whether-a-write-survives.md) in 0.7 |
| 3131 | Loss | [Fixed](../bugs/3131-fewer-replicas-keep-the-sick-ones.md) in 0.7 |
| 3132 | Loss | [Fixed](../bugs/3132-bad-bits-in-saves-add-up.md) in 0.7 |
| 3133 | Loss | [Fixed](../bugs/3133-late-setting-passes-an-emptying.md) in 0.7 |
| 3134 | Loss | [Fixed](../bugs/3134-late-cancel-passes-an-emptying.md) in 0.7; the rest of its family is 3152 |
| 3135 | Wrong answer | [Fixed](../bugs/3135-wrong-tag-gets-jobs-in-a-batch.md) in 0.7 |
| 3136 | Wrong answer | [Fixed](../bugs/3136-cancel-starts-last-jobs-of-delayed-members.md) in 0.7 |
| 3137 | Wrong answer | [Fixed](../bugs/3137-corrected-cap-does-not-warn.md) in 0.7 |
| 3138 | Wrong answer | [Fixed](../bugs/3138-move-goes-on-into-a-later-space.md) in 0.7 |
| 3139 | Wrong answer | [Fixed](../bugs/3139-repeated-step-denies-its-move.md) in 0.7 |
| 3140 | Crash | [Fixed](../bugs/3140-freeing-a-full-disk-crashes-the-node.md) in 0.7 |
| 3141 | Hang | [Fixed](../bugs/3141-move-to-a-disk-that-fills.md) in 0.7, but for 2470 |
| 3142 | Hang | [Fixed](../bugs/3142-more-replicas-pick-a-disk-without-room.md) in 0.7 |
| 3143 | Hang | [Fixed](../bugs/3143-http-retries-fill-the-slots.md) in 0.7 |
| 3144 | Hang | [Fixed](../bugs/3144-stuck-named-takes-hold-up-others.md) in 0.7 |
| 3145 | Other | [Fixed](../bugs/3145-rate-waits-for-its-home.md) in 0.7 |
| 3146 | Other | [Fixed](../bugs/3146-moves-pass-a-quota.md) in 0.7 |
| 3147 | Other | [Fixed](../bugs/3147-small-log-disk-takes-no-replica.md) in 0.7 |
| 3148 | Other | [Fixed](../bugs/3148-recovery-leaves-claims-refused.md) in 0.7 |
| 3149 | Other | [Fixed](../bugs/3149-lost-last-page-loses-its-scan.md) in 0.7, until the shard's leader changes |
| 3152 | Loss | [Fixed](../bugs/3152-late-plain-request.md) in 0.7 for a try that waits at a node. One that a proxy holds [has no fix](../requests/late-requests.md#what-is-left). |
| 3160 | Loss | [Fixed](../bugs/3160-large-wave-stores-no-state.md) in 0.7: a wave stores what the servers can take in its time |
| 3161 | Hang | [Fixed](../bugs/3161-wave-passes-memory.md) in 0.7 |
| 3162 | Hang | [Fixed](../bugs/3162-removing-saved-jobs-freezes.md) in 0.7 |
| 3163 | Hang | [Fixed](../bugs/3163-cancel-of-small-saves-stalls.md) in 0.7 |
| 3164 | Hang | [Fixed](../bugs/3164-restart-of-busy-servers.md) in 0.7, and its case passed three times at full size. Servers with no slack still tip over. |
| 3165 | Other | [Fixed](../bugs/3165-a-read-for-each-job.md) in 0.7 |
| 3166 | Other | [Fixed](../bugs/3166-unused-settings-load-the-cluster.md) in 0.7 |
| 3167 | Other | [Fixed](../bugs/3167-many-spaces-lose-their-metrics.md) in 0.7, within the scraper's time-out |
| 3180 | Wrong answer | [Fixed](../bugs/3180-rate-billed-as-the-end.md) in 0.7 |
| 3181 | Wrong answer | [Fixed](../bugs/3181-later-looks-healthy.md) in 0.7 |
| 3182 | Wrong answer | [Fixed](../bugs/3182-outage-lengthens-jobs.md) in 0.7 |
| 3183 | Wrong answer | [Fixed](../bugs/3183-saving-jobs-look-hung.md) in 0.7 |
| 3184 | Wrong answer | [Fixed](../bugs/3184-bill-blames-a-harmless-outage.md) in 0.7 |
| 3185 | Wrong answer | [Fixed](../bugs/3185-saves-shown-as-commands.md) in 0.7 |
| 3186 | Hang | [Fixed](../bugs/3186-follow-waits-behind-a-held-worker.md) in 0.7 |
| 3187 | Other | [Fixed](../bugs/3187-follow-as-a-job-loses-the-notice.md) in 0.7 |
| 3188 | Other | [Fixed](../bugs/3188-follow-misses-forgotten-failures.md) in 0.7 |
| 3189 | Other | [Fixed](../bugs/3189-status-misses-a-missing-program.md) in 0.7 |
| 3190 | Other | [Partly fixed](../bugs/3190-small-faults-of-the-dashboard.md): a lone job of another name than `job` is still plotted as a score |
| 3200 | Other | [Fixed](../bugs/3200-rigs-draw-the-same-subnet.md) in 0.7 |
| 3201 | Other | Open: `TestShortForm` breaks its bound on busy cores, and `TestBuckets/lost_site` and `TestARollingUpgrade` have each failed once with no known cause |
| 3202 | Other | Open, and untouched: earlier checks that were loosened after they had failed, or that lost what they covered |
| 3203 | Other | Open, and untouched: seven older cases test nothing since their HTTP takes lack an ID, and four have no verdict on 0.6 |
| 3300 | Loss | [Fixed](../bugs/3300-power-cut-empties-a-token.md) in 0.7 |
| 3301 | Loss | [Fixed](../bugs/3301-refused-named-take-takes-later.md) in 0.7 |
| 3302 | Loss | [Fixed](../bugs/3302-http-take-runs-after-its-400.md) in 0.7 |
| 3303 | Hang | [Fixed](../bugs/3303-slow-links-never-connect.md) in 0.7 |
| 3304 | Loss | [Fixed](../bugs/3304-slow-link-costs-running-jobs.md) in 0.7 |
| 3320 | Wrong answer | [Fixed](../bugs/3320-changed-job-spoils-its-record.md) in 0.7 |
| 3321 | Loss | [Fixed](../bugs/3321-restarted-panics-park-good-jobs.md) in 0.7 beside a healthy worker, and narrowed by 3460 |
| 3322 | Loss | [Fixed](../bugs/3322-maximum-age-parks-good-jobs.md) in 0.7 |
| 3323 | Wrong answer | [Fixed](../bugs/3323-bad-jobs-stop-a-batch-worker.md) in 0.7 |
| 3324 | Other | [Fixed](../bugs/3324-save-at-the-notice-is-missed.md) in 0.7 |
| 3325 | Wrong answer | [Fixed](../bugs/3325-finish-and-claim-misses-earlier-results.md) in 0.7 |
| 3340 | Hang | [Fixed](../bugs/3340-upgrade-stops-backups-and-drains.md) in 0.7 |
| 3341 | Other | [Fixed](../bugs/3341-new-backup-spoils-the-way-back.md) in 0.7 |
| 3342 | Loss | [Fixed](../bugs/3342-values-are-dropped-unasked.md) in 0.7 |
| 3343 | Hang | [Fixed](../bugs/3343-revoked-worker-runs-on.md) in 0.7 |
| 3344 | Wrong answer | [Fixed](../bugs/3344-bill-books-hung-runs-as-outages.md) in 0.7 |
| 3345 | Loss | [Fixed](../bugs/3345-old-recover-drops-settings.md) in 0.7 |
| 3346 | Other | [Fixed](../bugs/3346-status-calls-moved-folders-dead.md) in 0.7 |
| 3347 | Crash | [Fixed](../bugs/3347-backups-end-at-a-recovery.md) in 0.7 |
| 3348 | Hang | [Fixed](../bugs/3348-follower-waits-out-the-lag.md) in 0.7 |
| 3370 | Hang | [Fixed](../bugs/3370-goexit-leaves-a-job-claimed.md) in 0.7 |
| 3371 | Wrong answer | [Fixed](../bugs/3371-null-cursor-takes-one-batch.md) in 0.7 |
| 3372 | Hang | [Fixed](../bugs/3372-wrong-address-in-a-handler.md) in 0.7 |
| 3380 | Loss | [Fixed](../bugs/3380-vouching-discards-answers.md) in 0.7 |
| 3381 | Other | [Fixed](../bugs/3381-finished-scans-slow-updates.md) in 0.7 |
| 3382 | Hang | [Fixed](../bugs/3382-move-after-finished-scans-floods-memory.md) in 0.7 |
| 3383 | Other | [Fixed](../bugs/3383-few-retried-jobs-slow-a-bag.md) in 0.7, but for plain large takes |
| 3384 | Hang | [Fixed](../bugs/3384-abandoned-move-stays-joint.md) in 0.7 for an unsound successor; it was shown only in a simulation |
| 3400 | Other | [Fixed](../bugs/3400-tqdm-pandas-parks.md) in 0.7 |
| 3401 | Wrong answer | [Fixed](../bugs/3401-set-copy-has-attributes.md) in 0.7 |
| 3402 | Wrong answer | [Fixed](../bugs/3402-copy-of-a-set-loses-its-order.md) in 0.7 for any chain of copies, and [open](../python/copied-sets.md) for other derived sets |
| 3403 | Other | [Partly fixed](../bugs/3403-set-copy-is-slow.md): `pop` is fast, and `isdisjoint` is not |
| 3404 | Other | [Fixed](../bugs/3404-grown-set-is-refused.md) in 0.7 |
| 3405 | Wrong answer | [Fixed](../bugs/3405-library-changed-through-a-parameter.md) in 0.7 |
| 3406 | Other | [Fixed](../bugs/3406-query-column-meets-a-trap.md) in 0.7 for pandas |
| 3407 | Crash | [Fixed](../bugs/3407-long-int-breaks-the-tag.md) in 0.7 |
| 3408 | Wrong answer | [Fixed](../bugs/3408-log-filter-is-another-object.md) in 0.7 |
| 3409 | Other | [Fixed](../bugs/3409-unused-log-filter-refuses.md) in 0.7 |
| 3410 | Wrong answer | [Fixed](../bugs/3410-reload-does-nothing.md) in 0.7, by a refusal |
| 3411 | Wrong answer | [Fixed](../bugs/3411-classvar-is-a-trap.md) in 0.7 |
| 3412 | Wrong answer | [Fixed](../bugs/3412-spawned-pools-draw-alike.md) in 0.7, by a refusal |
| 3420 | Wrong answer | [Fixed](../bugs/3420-sd-file-of-06-is-loaded-twice.md) in 0.7 |
| 3421 | Other | [Fixed](../bugs/3421-half-done-sd-load-is-refused.md) in 0.7 |
| 3422 | Wrong answer | [Fixed](../bugs/3422-sd-items-load-as-missing.md) in 0.7 |
| 3423 | Wrong answer | [Fixed](../bugs/3423-file-after-named-pipe.md) in 0.7 |
| 3424 | Wrong answer | [Fixed](../bugs/3424-edit-beside-a-copy-by-another-path.md) in 0.7 |
| 3425 | Wrong answer | [Fixed](../bugs/3425-old-drain-overlooks-held-parts.md) in 0.7 |
| 3426 | Other | [Fixed](../bugs/3426-emptied-space-ends-one-part-a-run.md) in 0.7 |
| 3427 | Wrong answer | [Fixed](../bugs/3427-second-cluster-erases-a-last-drain.md) in 0.7 |
| 3428 | Loss | [Fixed](../bugs/3428-drain-deletes-held-parts.md) in 0.7 |
| 3429 | Wrong answer | [Fixed](../bugs/3429-sd-without-comment-line.md) in 0.7 |
| 3430 | Other | [Fixed](../bugs/3430-stopped-follower-exits-with-3.md) in 0.7 |
| 3431 | Loss | [Fixed](../bugs/3431-move-does-not-compare-sizes.md) in 0.7; it was shown only with a mock store |
| 3440 | Loss | [Fixed](../bugs/3440-promoted-copy-keeps-its-first-save.md) in 0.7 |
| 3441 | Loss | [Fixed](../bugs/3441-trouble-takes-back-a-save.md) in 0.7 |
| 3442 | Loss | [Fixed](../bugs/3442-program-fed-by-a-pipe.md) in 0.7, but the saves of a mapped state behind a pipe are refused |
| 3443 | Hang | [Fixed](../bugs/3443-frozen-node-keeps-a-bad-job-from-parking.md) in 0.7 |
| 3444 | Other | [Fixed](../bugs/3444-slow-script-is-never-handed-on.md) in 0.7 |
| 3445 | Loss | [Fixed](../bugs/3445-filter-in-a-function.md) in 0.7, but for a filter that writes files as large as the state, as in 0.6 |
| 3446 | Loss | [Fixed](../bugs/3446-preemption-takes-back-a-save.md) in 0.7 |
| 3447 | Other | [Open](../bugs/3447-failed-copies-park-a-healthy-job.md), and worse than 0.6: a healthy run is given up after many failed copies. Its file shows that never doing so would hang a bad job on a hung machine. |
| 3448 | Other | [Fixed](../bugs/3448-failing-copy-overtakes-a-run.md) in 0.7 for a run's ending |
| 3449 | Other | [Open](../bugs/3449-taking-back-ends-a-copy.md), and worse than 0.6. A fix caused 3526 and 3527, and was undone. |
| 3450 | Hang | [Fixed](../bugs/3450-wrong-address-in-a-job-is-excused.md) in 0.7 |
| 3451 | Hang | Unchanged, and only read: a state or write above its space's whole quota is excused until that is raised, as the rule of the cluster's trouble says |
| 3460 | Hang | [Fixed](../bugs/3460-bad-job-kills-restarted-workers.md) in 0.7, unless no worker meets the job after a success |
| 3461 | Other | [Fixed](../bugs/3461-follow-gives-up-on-an-empty-partition.md) in 0.7 |
| 3462 | Other | [Fixed](../bugs/3462-uninterruptible-hang-costs-a-try.md) in 0.7 |
| 3480 | Loss | [Fixed](../bugs/3480-last-look-misses-printed-results.md) in 0.7 |
| 3499 | Loss | [Fixed](../bugs/3499-spill-changes-a-record-under-a-checkpoint.md) in 0.7; it was shown only as a data race |
| 3500 | Hang | [Fixed](../bugs/3500-short-tries-go-on.md) in 0.7 |
| 3501 | Other | [Fixed](../bugs/3501-leaving-nodes-move-shards-twice.md) in 0.7 |
| 3520 | Loss | [Fixed](../bugs/3520-substitution-hides-a-filter.md) in 0.7 |
| 3521 | Loss | [Fixed](../bugs/3521-handshake-hides-a-late-request.md) in 0.7 |
| 3522 | Other | [Partly fixed](../bugs/3522-a-log-filter-slows-every-submit.md), and worse than 0.6 |
| 3523 | Other | [Fixed](../bugs/3523-a-counting-filter-resends-the-function.md) in 0.7 |
| 3524 | Other | [Partly fixed](../bugs/3524-new-settings-undo-what-setup-did-to-the-log.md): a change inside a formatter is still lost |
| 3525 | Other | [Open](../bugs/3525-appended-log-hides-a-saver.md), and worse than 0.6 |
| 3526, 3527 | Other | [Fixed](../bugs/3526-copy-brings-a-torn-state-back.md) in 0.7, by undoing the fix of 3449 |
| 3528 | Other | [Fixed](../bugs/3528-busy-port-refuses-a-first-write.md) in 0.7 on Linux |
| 3540, 3542 | Hang | [Fixed](../bugs/3540-deferred-pieces-wedge-a-node.md) in 0.7, by undoing the change that caused them |
| 3560 | Wrong answer | [Fixed](../bugs/3560-enum-on-python-310.md) in 0.7 |
| 3601 | Loss | [Fixed](../bugs/3601-waiting-save-parks-its-job.md) in 0.7 |
| 3602 | Loss | [Fixed](../bugs/3602-call-near-the-time-limit.md) in 0.7, but for 3741 |
| 3603 | Loss | [Fixed](../bugs/3603-slow-disks-cost-a-try.md) in 0.7, but for 3741 |
| 3604 | Loss | [Fixed](../bugs/3604-idle-worker-kills-its-next-job.md) in 0.7 |
| 3605 | Hang | [Open](3605-followers-starve.md); one fix was tried, and was unstable |
| 3620 | Loss | [Fixed](../bugs/3620-slow-uplinks-lose-states.md) in 0.7, though such a wave is still slower than in 0.6 |
| 3621 | Loss | [Fixed](../bugs/3621-finishes-wait-past-the-maximum-age.md) in 0.7 |
| 3622 | Loss | [Fixed](../bugs/3622-stall-at-a-notice-drops-states.md) in 0.7 |
| 3623 | Wrong answer | [Fixed](../bugs/3623-late-shared-reads-count-as-fresh.md) in 0.7 |
| 3624 | Other | [Fixed](../bugs/3624-slow-savers-cost-tries.md) in 0.7 |
| 3626 | Other | [Fixed](../bugs/3626-distant-burst-of-takes.md) in 0.7 |
| 3627 | Loss | [Fixed](../bugs/3627-starved-node-drops-states.md) in 0.7, though such a wave is still slower than in 0.6 |
| 3640 | Other | [Fixed](../bugs/3640-time-out-prints-a-panic.md) in 0.7; other testers numbered it 3600 and 3625 |
| 3641 | Wrong answer | [Fixed](../bugs/3641-edited-sd-file-is-loaded-twice.md) in 0.7 |
| 3642 | Wrong answer | [Fixed](../bugs/3642-repeated-saves-look-healthy.md) in 0.7 |
| 3643 | Other | [Fixed](../bugs/3643-second-user-in-a-sticky-folder.md) in 0.7 |
| 3644 | Other | [Fixed](../bugs/3644-status-misses-dead-backups.md) in 0.7 |
| 3645 | Hang | [Fixed](../bugs/3645-hung-credential-process.md) in 0.7 |
| 3646 | Other | [Fixed](../bugs/3646-sd-item-with-an-arrow-and-a-unit.md) in 0.7 |
| 3647 | Hang | [Fixed](../bugs/3647-backups-of-a-lost-cluster-never-end.md) in 0.7 |
| 3648 | Wrong answer | [Fixed](../bugs/3648-drain-repeats-rows-from-copied-folders.md) in 0.7, but for a recovery of another bag's shard |
| 3649 | Loss | [Fixed](../bugs/3649-rehearsal-takes-over-an-old-history.md) in 0.7, but for a backup by the program of 0.6 or through its nodes |
| 3650 | Other | [Open](3650-restart-forgets-a-vouch.md), and worse than 0.6 |
| 3651 | Other | [Partly fixed](../bugs/3651-delays-are-billed-as-the-end.md): the advice is right, and the booking is not |
| 3660 | Wrong answer | [Fixed](../bugs/3660-deposed-leader-repeats-a-named-take.md) in 0.7; it was shown only in a unit test |
| 3661 | Hang | [Fixed](../bugs/3661-streaming-watch-misses-a-new-leader.md) in 0.7; it was shown only in a simulation |
| 3662 | Hang | [Fixed](../bugs/3662-short-tries-of-a-wide-update-never-end.md) in 0.7 for updates that may create their tuple |
| 3663 | Hang | [Fixed](../bugs/3663-probes-queue-for-the-turns-of-crowds.md) in 0.7 |
| 3670 | Hang | [Fixed](../bugs/3670-loads-drain-one-in-each-round.md) in 0.7 |
| 3671 | Hang | [Fixed](../bugs/3671-busy-node-keeps-its-shards.md) in 0.7; it was shown only in a simulation |
| 3672 | Other | [Fixed](../bugs/3672-weight-of-entries-never-counted.md) in 0.7 |
| 3673 | Other | [Partly fixed](../bugs/3673-slow-replies-put-off-leaving.md): a client of a slow or distant node still takes up to 3.9 s to leave it when it freezes, which has no case |
| 3674 | Hang | [Fixed](../bugs/3674-reads-of-the-catalog-wait-in-turn.md) in 0.7 |
| 3680 | Hang | [Fixed](../bugs/3680-backup-starts-over-while-spaces-change.md) in 0.7 |
| 3681 | Other | [Fixed](../bugs/3681-slow-rates-of-wide-bags-load-the-cluster.md) in 0.7 |
| 3682 | Other | [No bug](../bugs/3682-later-under-a-rate.md) |
| 3683 | Other | [Partly fixed](../bugs/3683-each-setting-slows-every-change.md): thousands of settings still slow the next, which has no case |
| 3690 | Other | [Fixed](../bugs/3690-lost-job-starts-after-its-reads.md) in 0.7 |
| 3691 | Other | [Fixed](../bugs/3691-healthy-copy-is-replaced.md) in 0.7, by the model; it has not run at full size |
| 3692 | Hang | [Fixed](../bugs/3692-python-child-forgets-its-workers-nodes.md) in 0.7 |
| 3700 | Other | [Fixed](../bugs/3700-pacer-hangs-up-on-a-reader.md) in 0.7 |
| 3701 | Other | [Fixed](../bugs/3701-waiting-takes-outgrow-their-stacks.md) in 0.7 |
| 3702 | Hang | [Partly fixed](../bugs/3702-vouching-waits-for-an-old-disk.md): `status` gives the way out |
| 3703 | Other | [Fixed](../bugs/3703-child-is-stopped-before-its-shell.md) in 0.7 |
| 3720 | Other | [Fixed](../bugs/3720-refused-backup-raises-the-version.md) in 0.7 |
| 3721 | Wrong answer | [Fixed](../bugs/3721-rebuilt-index-ends-with-a-misdated-instant.md) in 0.7 |
| 3722 | Other | [Fixed](../bugs/3722-frame-is-refused-for-its-index.md) in 0.7 |
| 3740 | Loss | [Fixed](../bugs/3740-rotation-counts-as-a-death.md) in 0.7; the run that suggested it was not repeated |
| 3741 | Other | [Open](3741-jobs-pays-for-a-wait-at-its-maximum-age.md) |
| 3760 | Wrong answer | [Fixed](../bugs/3760-worker-without-after-leaves-early.md) in 0.7, by undoing a fix of 2342 |
| 3761 | Loss | [Fixed](../bugs/3761-state-dropped-after-an-outage.md) in 0.7 |
| 3762 | Hang | [Fixed](../bugs/3762-neighbours-saves-excuse-a-hung-job.md) in 0.7 |
| 3763 | Other | [Partly fixed](../open/3763-wait-for-a-stopped-earlier-stage.md): stages that only workers have named are left |
| 3764 | Hang | [Open](../open/3764-slow-link-starts-no-job-with-a-read.md), and worse than 0.6 |
| 3780 | Wrong answer | [Fixed](../bugs/3780-widening-counts-a-slow-rate-twice.md) in 0.7 |
| 3781 | Other | [Fixed](../bugs/3781-restored-site-is-refused-through-a-new-node.md) in 0.7 |
| 3782 | Other | [Fixed](../bugs/3782-strict-umask-locks-a-shared-file.md) in 0.7 |
| 3783 | Hang | [Open](../open/3783-large-writes-restart-a-top.md), and no fix has been tried |
| 3541 | Other | [Fixed](../bugs/3541-resumes-yield-to-steady-saves.md) in 0.7 |
| 2990, 2991 | Other | [Open](../checks/record-of-the-release-0.6.md#the-checkers-own-mistakes), in the second checker only |
| 2920 | Hang | [Fixed](../bugs/2920-new-processes-outlast-an-urgent-jobs-delay.md) in 0.6 |
| 2890 | Other | [Fixed](release-0.6.md#the-documented-programs-of-05) in 0.6 |
| 2810, 2811 | Loss, Wrong answer | [Fixed](../checks/breaking-backups-and-rates.md) in 0.6 |
| 2790 to 2793 | Other | [Fixed](../checks/record-of-the-speed-work.md#what-the-runs-found) in 0.6 |
| 2720 to 2723 | Loss, Wrong answer, Other | [Fixed](../checks/breaking-the-speed-work.md) in 0.6 |
| 2640 | Hang | [Fixed](../storage/sorted-runs.md#an-index-that-was-built-for-ever-2640) in 0.6 |
| 2700 | Hang | [Fixed](../jobs/rates.md#a-pause-that-did-not-end-2700) in 0.6 |
| 2480 | Other | [Fixed](../checks/record-of-saves-and-copies.md#what-the-runs-found) in 0.6 |
| 2460 | Loss | [Fixed](../bugs/2460-results-in-a-filter.md) in 0.7 for filters, and [open](2460-results-in-a-buffer.md) for a program's own buffer |
| 2461 | Wrong answer | [Fixed](../bugs/2461-failed-run-takes-back-a-write.md) in 0.7 if the run fails, and otherwise [open](2461-torn-write-in-place.md) |
| 2462 | Loss | [Fixed](../bugs/2462-undone-take-drops-a-save.md) in 0.6 |
| 2500 | Loss | [Fixed](../python/nothing-runs-twice.md#a-module-that-a-library-imports) in 0.6, by a refusal |
| 2501 to 2506 | Loss, Wrong answer, Other | [Fixed](../python/nothing-runs-twice.md#a-second-look) in 0.6 |
| 2450 to 2459 | Loss, Wrong answer, Hang | [Fixed](../checks/breaking-saves.md) in 0.6 |
| 2390 | Other | [Fixed](../bugs/2390-dead-keeper.md) in 0.6 |
| 2320 | Loss | [Fixed](../bugs/2320-child-repeats-an-unseen-write.md) in 0.6 |
| 2363 | Loss | [Fixed](../bugs/2363-delayed-cancel.md) in 0.6 |
| 2362 | Wrong answer | [Fixed](../bugs/2362-large-loads-share-a-few-rows.md) in 0.6 |
| 1830 | Hang | [Fixed](../storage/a-full-server.md) in 0.6, but for 2470 |
| 2470 | Hang | [Open](../storage/a-full-server.md#the-lag-that-was-not-kept); a patch exists, and has a price |
| 2620, 2621 | Hang | [Fixed](../requests/oldest-first.md#the-breaches) in 0.6 |
| 1831 | Hang | [Partly fixed](../bugs/1831-waiters-on-a-wide-bag.md): its case passes on four quiet cores, and passed two of eight runs on busy ones. The waits beside a frozen node or a large `out` have no case |
| 2342 | Hang | [Open](2342-wrong-after-outlasts-its-worker.md), though a `wait` names the stage. A fix caused 3760, and was undone. |
| 2343 | Hang | [Fixed](../bugs/2343-nested-errors-take-ever-longer.md) in 0.7, but for calls that crash |
| 2344 | Other | [Open](2344-tight-process-limit-dumps-stacks.md) |
| 93 | Loss, Wrong answer | [Open](93-clones.md); it has no fix |
| 242 | Loss | [Open](242-no-room-for-a-kept-snapshot.md); it has no fix |
| 456 | Loss | [Open](456-first-row-of-column-words.md); it has no fix |
| 387 | Wrong answer | [Open](387-signal-later-than-the-grace.md); it has no fix |
| 531 | Wrong answer | [Open](531-state-that-a-copy-cannot-see.md); it has no fix |
| 88 | Hang | [Open](88-dead-node-and-power-cut.md); a fix was undone, since it lost data |
| 89 | Hang | [Open](89-named-open-takes-wait.md) |
| 171 | Hang | [Partly fixed](171-five-replicas-break-the-bound.md): moves are shorter and reads resume, but busy servers still pass the bound |
| 641 | Hang | [Open](641-wide-updates-stall.md) |
| 1009 | Hang | [Open](1009-named-takes-wait-for-the-home.md) |
| 1213 | Hang | [Open](1213-script-waits-for-its-witness.md) |
| 1387 | Hang | [Partly fixed](../bugs/1387-report-waits-behind-a-refused-result.md): the last job starts, and a `wait` for the members [still waits](1387-report-waits-behind-a-refused-result.md) |
| 1424 | Hang | [Fixed](../bugs/1424-cancel-stops-at-groups-beside-a-dead-shard.md) in 0.7 |
| 1216 | Other | [Open](1213-script-waits-for-its-witness.md) |
| 1660 | Other | [Fixed](../bugs/1660-claims-pass-the-memory-with-cgo.md) in 0.7 |
| 941 | Loss | [Fixed](../bugs/941-background-process.md) in 0.6 |
| 1191 | Loss | [Fixed](../bugs/1191-silent-tcp-balancer.md) in 0.6 |
| 457 | Wrong answer | [Fixed](../bugs/457-stage-that-02-finished.md) in 0.6 |
| 926 | Wrong answer | [Fixed](../bugs/926-earlier-results-over-http.md) in 0.6 |
| 928 | Wrong answer | [Fixed](../bugs/928-group-signal-stores-half-a-job.md) in 0.6 |
| 1161 | Wrong answer | [Fixed](../bugs/1161-late-undo-of-a-member.md) in 0.6 |
| 1192 | Wrong answer | [Fixed](../bugs/1192-library-wait-on-a-wrong-pattern.md) in 0.6 |
| 1520 | Wrong answer | [Fixed](../bugs/1520-instances-before-their-class.md) in 0.6 |
| 1524 | Wrong answer | [Fixed](../bugs/1524-copied-set-is-no-plain-set.md) in 0.6 |
| 1564 | Wrong answer | [Fixed](../bugs/1564-limit-misses-later-jobs.md) in 0.6 |
| 1572 | Wrong answer | [Fixed](../bugs/1572-short-freeze-undoes-a-pause.md) in 0.6 |
| 1580 | Wrong answer | [Fixed](../bugs/1580-own-setter-hides-a-loaders-setting.md) in 0.6 |
| 1589 | Wrong answer | [Fixed](../bugs/1589-registered-class-of-a-library.md) in 0.6 |
| 1595 | Wrong answer | [Fixed](../bugs/1595-crowded-removals-deny-a-past.md) in 0.6 |
| 1596 | Wrong answer | [Fixed](../bugs/1596-unknown-past-passes-for-a-begun-stage.md) in 0.6 |
| 1649 | Wrong answer | [Fixed](../bugs/1649-helpers-variable-reaches-later-calls.md) in 0.6 |
| 1700 | Wrong answer | [Fixed](../bugs/1700-private-settings-are-dropped.md) in 0.6 |
| 1452 | Other | [Fixed](../bugs/1452-strangers-wait-for-results.md) in 0.6 |
| 1584 | Other | [Fixed](../bugs/1584-hook-reads-its-own-table.md) in 0.6 |
| 1588 | Other | [Fixed](../bugs/1588-callable-warning-hook.md) in 0.6 |
| 1594 | Other | [Fixed](../bugs/1594-interrupted-cap-bars-claims.md) in 0.6 |
| 1631 | Other | [Fixed](../bugs/1631-grown-file-refused-after-a-recovery.md) in 0.6 |
| 1648 | Other | [Fixed](../bugs/1648-stored-seed-of-an-own-generator.md) in 0.6 |
| 1685 | Other | [Fixed](../bugs/1685-generator-that-pickles-its-attributes.md) in 0.6 |
| 460 | Security | Fixed, and tried by a tester; `export` now refuses such text, so the original case, which forbids a refusal, fails |
| 760 | Security | Fixed, and tried by a tester |
| 823 | Other | Fixed, and tried by a tester; its case passes, but the fixer never saw the compaction's error itself |
| 900 | Loss | Fixed, and tried by a tester |
| 901 | Wrong answer | Fixed, and tried by a tester |
| 902 | Wrong answer | Fixed, and tried by a tester |
| 903 | Wrong answer | Fixed, and tried by a tester |
| 904 | Wrong answer | Fixed, and tried by a tester |
| 905 | Wrong answer | Fixed, and tried by a tester |
| 906 | Wrong answer | Fixed, and tried by a tester |
| 907 | Wrong answer | Fixed, and tried by a tester |
| 908 | Loss | Fixed, and tried by a tester |
| 909 | Loss, Wrong answer | Fixed, and tried by a tester |
| 910 | Loss | Fixed, and tried by a tester |
| 911 | Wrong answer, Hang | Fixed, and tried by a tester |
| 912 | Loss | Fixed, and tried by a tester |
| 913 | Loss | Fixed, and tried by a tester |
| 914 | Wrong answer | Fixed, and tried by a tester |
| 915 | Wrong answer | Fixed, and tried by a tester |
| 916 | Wrong answer | Fixed, and tried by a tester |
| 917 | Wrong answer | Fixed, and tried by a tester |
| 918 | Wrong answer | Fixed, and tried by a tester |
| 919 | Wrong answer | Fixed, and tried by a tester |
| 920 | Wrong answer | Fixed, and tried by a tester |
| 921 | Wrong answer | Fixed, and tried by a tester |
| 922 | Wrong answer | Fixed, and tried by a tester |
| 923 | Loss | Fixed, and tried by a tester |
| 924 | Wrong answer | Fixed, and tried by a tester |
| 925 | Wrong answer | Fixed, and tried by a tester |
| 927 | Wrong answer | Fixed, and tried by a tester |
| 929 | Loss | Fixed, and tried by a tester |
| 930 | Loss | Fixed, and tried by a tester |
| 931 | Loss | Fixed, and tried by a tester |
| 932 | Wrong answer | Fixed, and tried by a tester |
| 933 | Wrong answer | Fixed, and tried by a tester |
| 934 | Loss | Fixed, and tried by a tester |
| 935 | Loss | Fixed, and tried by a tester |
| 936 | Loss | Fixed, and tried by a tester |
| 937 | Wrong answer | Fixed, and tried by a tester |
| 938 | Wrong answer | Fixed, and tried by a tester |
| 939 | Loss | Fixed, and tried by a tester |
| 940 | Wrong answer | Fixed, and tried by a tester |
| 942 | Wrong answer | Fixed, and tried by a tester |
| 943 | Wrong answer | Fixed, and tried by a tester |
| 944 | Wrong answer | Fixed, and tried by a tester |
| 945 | Wrong answer | Fixed, and tried by a tester |
| 946 | Wrong answer | Fixed, and tried by a tester |
| 947 | Wrong answer | Fixed, and tried by a tester |
| 948 | Wrong answer | Fixed, and tried by a tester |
| 949 | Wrong answer | Fixed, and tried by a tester |
| 950 | Loss | Fixed, and tried by a tester |
| 951 | Loss | Fixed, and tried by a tester |
| 952 | Loss | Fixed, and tried by a tester |
| 953 | Loss | Fixed, and tried by a tester |
| 954 | Loss | Fixed, and tried by a tester |
| 955 | Wrong answer | Fixed, and tried by a tester |
| 956 | Hang | Fixed, and tried by a tester |
| 957 | Hang | Fixed, and tried by a tester |
| 958 | Hang | Fixed, and tried by a tester |
| 959 | Hang | Fixed, and tried by a tester |
| 960 | Hang | Fixed, and tried by a tester |
| 961 | Hang | Fixed, and tried by a tester |
| 962 | Hang | Fixed, and tried by a tester |
| 963 | Other | Fixed, and tried by a tester |
| 964 | Other | Fixed, and tried by a tester |
| 965 | Loss | Fixed, and tried by a tester |
| 966 | Loss | Fixed, and tried by a tester |
| 967 | Loss | Fixed, and tried by a tester |
| 968 | Loss | Fixed, and tried by a tester |
| 969 | Loss | Fixed, and tried by a tester |
| 970 | Wrong answer | Fixed, and tried by a tester |
| 971 | Wrong answer | Fixed, and tried by a tester |
| 972 | Wrong answer | Fixed, and tried by a tester |
| 973 | Wrong answer | Fixed, and tried by a tester |
| 974 | Wrong answer | Fixed, and tried by a tester |
| 975 | Wrong answer | Fixed, and tried by a tester |
| 976 | Wrong answer | Fixed, and tried by a tester |
| 977 | Wrong answer | Fixed, and tried by a tester |
| 978 | Wrong answer | Fixed, and tried by a tester |
| 979 | Wrong answer | Fixed, and tried by a tester |
| 980 | Wrong answer | Fixed, and tried by a tester |
| 981 | Wrong answer | Fixed, and tried by a tester |
| 982 | Hang | Fixed, and tried by a tester |
| 983 | Hang | Fixed, and tried by a tester |
| 984 | Other | Fixed, and tried by a tester |
| 985 | Other | Fixed, and tried by a tester |
| 986 | Loss | Fixed, and tried by a tester |
| 987 | Wrong answer | Fixed, and tried by a tester |
| 988 | Wrong answer | Fixed, and tried by a tester |
| 989 | Wrong answer | Fixed, and tried by a tester |
| 990 | Security | Fixed, and tried by a tester |
| 991 | Security, Wrong answer | Fixed, and tried by a tester |
| 992 | Security | Fixed, and tried by a tester |
| 993 | Security | Fixed, and tried by a tester |
| 994 | Security | Fixed, and tried by a tester |
| 995 | Security | Fixed, and tried by a tester |
| 996 | Security | Fixed, and tried by a tester |
| 997 | Other | Fixed, and tried by a tester |
| 998 | Other | Fixed, and tried by a tester |
| 999 | Hang | Fixed, and tried by a tester |
| 1000 | Wrong answer | Fixed, and tried by a tester |
| 1001 | Hang | Fixed, and tried by a tester |
| 1002 | Hang | Fixed, and tried by a tester |
| 1003 | Hang | Fixed, and tried by a tester |
| 1004 | Hang | Fixed, and tried by a tester |
| 1005 | Hang | Fixed, and tried by a tester |
| 1006 | Hang | Fixed, and tried by a tester |
| 1007 | Hang | Fixed, and tried by a tester |
| 1008 | Hang | Fixed, and tried by a tester |
| 1010 | Hang | Fixed, and tried by a tester |
| 1011 | Hang | Fixed, and tried by a tester |
| 1012 | Other | Fixed, and tried by a tester |
| 1013 | Other | Fixed, and tried by a tester |
| 1014 | Hang | Fixed, and tried by a tester |
| 1015 | Hang | Fixed, and tried by a tester; links of 1 Mbit/s behind queues of 1.6 s still stalled once |
| 1016 | Hang | Fixed, and tried by a tester |
| 1017 | Hang | Fixed, and tried by a tester |
| 1018 | Hang | Fixed, and tried by a tester |
| 1019 | Other | Fixed, and tried by a tester |
| 1020 | Other | Fixed, and tried by a tester |
| 1021 | Other | Fixed, and tried by a tester |
| 1022 | Hang | Fixed, and tried by a tester |
| 1023 | Hang | Fixed, and tried by a tester |
| 1024 | Hang | Fixed, and tried by a tester |
| 1025 | Hang | Fixed, and tried by a tester |
| 1026 | Hang | Fixed, and tried by a tester |
| 1027 | Hang | Fixed, and tried by a tester |
| 1028 | Hang | Fixed, and tried by a tester |
| 1029 | Hang | Fixed, and tried by a tester |
| 1030 | Hang | Fixed, and tried by a tester |
| 1031 | Hang | Fixed, and tried by a tester |
| 1032 | Hang | Fixed, and tried by a tester |
| 1033 | Wrong answer | Fixed, and tried by a tester |
| 1034 | Wrong answer | Fixed, and tried by a tester |
| 1035 | Wrong answer | Fixed, and tried by a tester |
| 1036 | Other | Fixed, and tried by a tester |
| 1037 | Other | Fixed, and tried by a tester |
| 1038 | Other | Fixed, and tried by a tester |
| 1039 | Other | Fixed, and tried by a tester |
| 1040 | Other | Fixed, and tried by a tester |
| 1041 | Wrong answer | Fixed, and tried by a tester |
| 1042 | Wrong answer | Fixed, and tried by a tester |
| 1043 | Wrong answer | Fixed, and tried by a tester |
| 1044 | Wrong answer | Fixed, and tried by a tester |
| 1045 | Wrong answer | Fixed, and tried by a tester |
| 1046 | Wrong answer | Fixed, and tried by a tester; two small symptoms were only reworded |
| 1047 | Other | Fixed, and tried by a tester |
| 1100 | Loss | Fixed, and tried by a tester |
| 1101 | Other | Fixed, and tried by a tester |
| 1102 | Loss | Fixed, and tried by a tester |
| 1103 | Loss | Fixed, and tried by a tester |
| 1104 | Wrong answer | Fixed, and tried by a tester |
| 1105 | Loss | Fixed, and tried by a tester |
| 1106 | Wrong answer | Fixed, and tried by a tester |
| 1107 | Loss | Fixed, and tried by a tester |
| 1108 | Other | Fixed, and tried by a tester |
| 1109 | Wrong answer | Fixed, and tried by a tester |
| 1110 | Security | Fixed, and tried by a tester; answers of up to 4 KiB stay uncounted |
| 1111 | Other | Fixed, and tried by a tester |
| 1112 | Other | Fixed, and tried by a tester; the libraries gained `acknowledge`, without which its finder's case still fails |
| 1113 | Other | Fixed, and tried by a tester |
| 1120 | Loss | Fixed, and tried by a tester |
| 1121 | Loss | Fixed, and tried by a tester |
| 1122 | Hang | Fixed, and tried by a tester |
| 1123 | Other | Fixed, and tried by a tester |
| 1130 | Loss | Fixed, and tried by a tester |
| 1131 | Loss | Fixed, and tried by a tester |
| 1132 | Hang | Fixed, and tried by a tester |
| 1133 | Other | Fixed, and tried by a tester |
| 1141 | Other | Fixed, and tried by a tester |
| 1142 | Other | Fixed, and tried by a tester |
| 1143 | Other | Fixed, and tried by a tester |
| 1144 | Loss | Fixed, and tried by a tester |
| 1145 | Other | Fixed, and tried by a tester |
| 1146 | Other | Fixed, and tried by a tester |
| 1147 | Wrong answer | Fixed, and tried by a tester |
| 1148 | Hang | Fixed, and tried by a tester |
| 1150 | Loss | Fixed, and tried by a tester |
| 1151 | Wrong answer | Fixed, and tried by a tester |
| 1152 | Wrong answer | Fixed, and tried by a tester |
| 1153 | Wrong answer | Fixed, and tried by a tester |
| 1154 | Wrong answer | Fixed, and tried by a tester |
| 1155 | Hang | Fixed, and tried by a tester |
| 1156 | Wrong answer | Fixed, and tried by a tester |
| 1157 | Wrong answer | Fixed, and tried by a tester |
| 1158 | Wrong answer | Fixed, and tried by a tester |
| 1159 | Wrong answer | Fixed, and tried by a tester |
| 1160 | Wrong answer | Fixed, and tried by a tester |
| 1162 | Hang | Fixed, and tried by a tester |
| 1163 | Other | Fixed, and tried by a tester |
| 1165 | Other | Fixed, and tried by a tester |
| 1166 | Other | Fixed, and tried by a tester |
| 1167 | Loss | Fixed, and tried by a tester |
| 1168 | Security | Fixed, and tried by a tester |
| 1169 | Other | Fixed, and tried by a tester |
| 1170 | Loss | Fixed, and tried by a tester |
| 1171 | Loss | Fixed, and tried by a tester |
| 1172 | Loss | Fixed, and tried by a tester |
| 1173 | Wrong answer | Fixed, and tried by a tester |
| 1174 | Wrong answer | Fixed, and tried by a tester |
| 1175 | Loss | Fixed, and tried by a tester |
| 1176 | Loss | Fixed, and tried by a tester |
| 1177 | Wrong answer | Fixed, and tried by a tester |
| 1178 | Other | Fixed, and tried by a tester |
| 1179 | Hang | Fixed, and tried by a tester |
| 1180 | Loss | Fixed, and tried by a tester |
| 1181 | Loss | Fixed, and tried by a tester |
| 1182 | Loss | Fixed, and tried by a tester |
| 1183 | Loss | Fixed, and tried by a tester |
| 1184 | Loss | Fixed, and tried by a tester; if no survivor knows that the cap was lifted, `recover` can only list it |
| 1185 | Other | Fixed, and tried by a tester |
| 1186 | Wrong answer | Fixed, and tried by a tester |
| 1187 | Hang | Fixed, and tried by a tester |
| 1188 | Loss | Fixed, and tried by a tester |
| 1189 | Other | Fixed, and tried by a tester |
| 1190 | Wrong answer | Fixed, and tried by a tester |
| 1193 | Wrong answer | Fixed, and tried by a tester |
| 1194 | Wrong answer | Fixed, and tried by a tester; each call gets a seed derived from the program's, so its finder's case, which asks for the plain call's number, fails |
| 1195 | Loss | Fixed, and tried by a tester |
| 1196 | Hang | Fixed, and tried by a tester |
| 1197 | Hang | Fixed, and tried by a tester |
| 1200 | Hang | Fixed, and tried by a tester |
| 1201 | Hang | Fixed, and tried by a tester |
| 1202 | Hang | Fixed, and tried by a tester |
| 1210 | Other | Fixed, and tried by a tester |
| 1211 | Other | Fixed, and tried by a tester |
| 1212 | Loss | Fixed, and tried by a tester |
| 1214 | Other | Fixed, and tried by a tester |
| 1215 | Loss | Fixed, and tried by a tester |
| 1220 | Loss | Fixed, and tried by a tester |
| 1230 | Other | Fixed, and tried by a tester |
| 1231 | Wrong answer | Fixed, and tried by a tester |
| 1232 | Hang | Fixed, and tried by a tester |
| 1233 | Wrong answer | Fixed, and tried by a tester |
| 1234 | Wrong answer | Fixed, and tried by a tester |
| 1235 | Security | Fixed, and tried by a tester |
| 1236 | Wrong answer | Fixed, and tried by a tester |
| 1237 | Hang | Fixed, and tried by a tester |
| 1238 | Wrong answer | Fixed, and tried by a tester |
| 1239 | Hang | Fixed, and tried by a tester |
| 1240 | Other | Fixed, and tried by a tester |
| 1241 | Wrong answer | Fixed, and tried by a tester |
| 1242 | Other | Fixed, and tried by a tester |
| 1243 | Wrong answer | Fixed, and tried by a tester; `load` now refuses the ambiguous file, so the original case, which forbids a refusal, fails |
| 1250 | Wrong answer | Fixed, and tried by a tester |
| 1251 | Wrong answer | Fixed, and tried by a tester |
| 1252 | Wrong answer | Fixed, and tried by a tester |
| 1253 | Other | Fixed, and tried by a tester |
| 1254 | Other | Fixed, and tried by a tester |
| 1255 | Other | Fixed, and tried by a tester |
| 1256 | Wrong answer | Fixed, and tried by a tester |
| 1257 | Wrong answer | Fixed, and tried by a tester |
| 1258 | Wrong answer | Fixed, and tried by a tester |
| 1260 | Loss | Fixed, and tried by a tester |
| 1261 | Wrong answer | Fixed, and tried by a tester |
| 1262 | Other | Fixed, and tried by a tester; spaces that are older than the recovery are still refused |
| 1263 | Hang | Fixed, and tried by a tester |
| 1264 | Hang | Fixed, and tried by a tester |
| 1265 | Wrong answer | Fixed, and tried by a tester |
| 1266 | Wrong answer | Fixed, and tried by a tester |
| 1267 | Hang | Fixed, and tried by a tester |
| 1270 | Other | Fixed, and tried by a tester |
| 1280 | Wrong answer | Fixed, and tried by a tester |
| 1281 | Hang | Fixed, and tried by a tester |
| 1282 | Security | Fixed, and tried by a tester |
| 1290 | Wrong answer | Fixed, and tried by a tester |
| 1291 | Wrong answer | Fixed, and tried by a tester |
| 1292 | Loss | Fixed, and tried by a tester |
| 1293 | Security | Fixed, and tried by a tester |
| 1294 | Wrong answer | Fixed, and tried by a tester |
| 1295 | Other | Fixed, and tried by a tester |
| 1296 | Loss | Fixed, and tried by a tester |
| 1300 | Hang | Fixed, and tried by a tester |
| 1301 | Hang | Fixed, and tried by a tester |
| 1302 | Hang | Fixed, and tried by a tester |
| 1303 | Hang | Fixed, and tried by a tester |
| 1304 | Hang | Fixed, and tried by a tester |
| 1305 | Hang | Fixed, and tried by a tester |
| 1306 | Hang | Fixed, and tried by a tester |
| 1307 | Hang | Fixed, and tried by a tester |
| 1308 | Hang | Fixed, and tried by a tester |
| 1310 | Loss | Fixed, and tried by a tester |
| 1330 | Other | Fixed, and tried by a tester |
| 1340 | Security | Fixed, and tried by a tester |
| 1341 | Security | Fixed, and tried by a tester |
| 1342 | Hang | Fixed, and tried by a tester |
| 1350 | Other | Fixed, and tried by a tester |
| 1360 | Wrong answer | Fixed, and tried by a tester |
| 1361 | Wrong answer | Fixed, and tried by a tester |
| 1362 | Other | Fixed, and tried by a tester |
| 1363 | Other | Fixed, and tried by a tester |
| 1364 | Wrong answer | Fixed, and tried by a tester |
| 1365 | Wrong answer | Fixed, and tried by a tester |
| 1366 | Wrong answer | Fixed, and tried by a tester |
| 1367 | Other | Fixed, and tried by a tester |
| 1368 | Other | Fixed, and tried by a tester |
| 1369 | Wrong answer | Fixed, and tried by a tester |
| 1370 | Wrong answer | Fixed, and tried by a tester |
| 1371 | Wrong answer | Fixed, and tried by a tester |
| 1372 | Other | Fixed, and tried by a tester |
| 1373 | Other | Fixed, and tried by a tester |
| 1374 | Wrong answer | Fixed, and tried by a tester |
| 1375 | Loss | Fixed, and tried by a tester |
| 1376 | Wrong answer | Fixed, and tried by a tester |
| 1377 | Wrong answer | Fixed, and tried by a tester |
| 1378 | Other | Fixed, and tried by a tester |
| 1379 | Wrong answer | Fixed, and tried by a tester |
| 1380 | Wrong answer | Fixed, and tried by a tester |
| 1381 | Wrong answer | Fixed, and tried by a tester |
| 1382 | Hang | Fixed, and tried by a tester |
| 1383 | Hang | Fixed, and tried by a tester |
| 1384 | Hang | Fixed, and tried by a tester |
| 1385 | Hang | Fixed, and tried by a tester |
| 1386 | Hang | Fixed, and tried by a tester |
| 1420 | Wrong answer | Fixed, and tried by a tester |
| 1421 | Hang | Fixed, and tried by a tester |
| 1422 | Hang | Fixed, and tried by a tester |
| 1423 | Hang | Fixed, and tried by a tester |
| 1430 | Wrong answer | Fixed, and tried by a tester |
| 1431 | Wrong answer | Fixed, and tried by a tester |
| 1432 | Other | Fixed, and tried by a tester |
| 1433 | Other | Fixed, and tried by a tester |
| 1434 | Wrong answer | Fixed, and tried by a tester; it goes by time, so a freeze of under half a second is missed |
| 1440 | Loss | Fixed, and tried by a tester |
| 1441 | Hang | Fixed, and tried by a tester |
| 1450 | Wrong answer | Fixed, and tried by a tester |
| 1451 | Wrong answer | Fixed, and tried by a tester |
| 1453 | Other | Fixed, and tried by a tester |
| 1454 | Wrong answer | Fixed, and tried by a tester |
| 1455 | Wrong answer | Fixed, and tried by a tester |
| 1456 | Wrong answer | Fixed, and tried by a tester |
| 1460 | Hang | Fixed, and tried by a tester |
| 1470 | Wrong answer | Fixed, and tried by a tester |
| 1471 | Wrong answer | Fixed, and tried by a tester |
| 1472 | Wrong answer | Fixed, and tried by a tester |
| 1500 | Loss | Fixed, and tried by a tester |
| 1501 | Other | Fixed, and tried by a tester |
| 1521 | Loss | Fixed, and tried by a tester |
| 1522 | Wrong answer | Fixed, and tried by a tester |
| 1523 | Wrong answer | Fixed, and tried by a tester |
| 1525 | Wrong answer | Fixed, and tried by a tester |
| 1526 | Wrong answer | Fixed, and tried by a tester |
| 1540 | Other | Fixed, and tried by a tester |
| 1541 | Other | Fixed, and tried by a tester |
| 1542 | Hang | Fixed, and tried by a tester |
| 1560 | Loss | Fixed, and tried by a tester |
| 1561 | Wrong answer | Fixed, and tried by a tester |
| 1562 | Wrong answer | Fixed, and tried by a tester |
| 1563 | Other | Fixed, and tried by a tester |
| 1570 | Wrong answer | Fixed, and tried by a tester |
| 1573 | Wrong answer | Fixed, and tried by a tester |
| 1581 | Wrong answer | Fixed, and tried by a tester |
| 1582 | Wrong answer | Fixed, and tried by a tester |
| 1583 | Wrong answer | Fixed, and tried by a tester |
| 1585 | Wrong answer | Fixed, and tried by a tester |
| 1586 | Other | Fixed, and tried by a tester |
| 1587 | Wrong answer | Fixed, and tried by a tester |
| 1590 | Wrong answer | Fixed, and tried by a tester |
| 1591 | Wrong answer | Fixed, and tried by a tester |
| 1592 | Other | Fixed, and tried by a tester |
| 1593 | Wrong answer | Fixed, and tried by a tester |
| 1610 | Hang | Fixed, and tried by a tester |
| 1611 | Hang | Fixed, and tried by a tester |
| 1612 | Hang | Fixed, and tried by a tester |
| 1613 | Hang | Fixed, and tried by a tester |
| 1630 | Wrong answer | Fixed, and tried by a tester |
| 1640 | Other | Fixed, and tried by a tester |
| 1641 | Wrong answer | Fixed, and tried by a tester |
| 1642 | Other | Fixed, and tried by a tester |
| 1643 | Wrong answer | Fixed, and tried by a tester |
| 1644 | Wrong answer | Fixed, and tried by a tester |
| 1645 | Other | Fixed, and tried by a tester |
| 1646 | Other | Fixed, and tried by a tester |
| 1650 | Wrong answer | Fixed, and tried by a tester |
| 1680 | Crash | Fixed, and tried by a tester |
| 1681 | Wrong answer | Fixed, and tried by a tester |
| 1682 | Other | Fixed, and tried by a tester |
| 1683 | Wrong answer | Fixed, and tried by a tester |
| 1684 | Wrong answer | Fixed, and tried by a tester |
| 1690 | Loss | Fixed, and tried by a tester |

## Release 0.6

### Its targets

Figures are single runs unless their files say otherwise, and the hosts were often contended.

| Target | Result | Verdict |
|---|---|---|
| [The simulations](../speed/where-the-time-goes.md#the-third-table) lose under 5% | 3.0% with states of 1 KB. With the bytes a second of real states, 5.2% and 12.1% | **Missed** |
| The steered screen does | 3.4% | Met |
| The bundles do | 2.7% with 8,000 slots. A million lost 18 and 22% of short runs, and a day is only calculated, at 3.6% | **Not shown** |
| The docking loses under 2% of an hour | 5.1% of 22 minutes, with a bug since fixed. No hour was run | **Not shown** |
| [The end](../workers/leaving-early.md) is within twice the longest job | 1.3 to 1.7 times, with up to 100,000 slots. Two large runs were cut off with one and four jobs left | **Not always met** |
| Copies cost under 1% | At most 0.7% | Met |
| Saves of 150 MB/s, and 12 GB in a notice, on six servers | The first was met once. The wave resumed 60% of its jobs on six servers, and was stored in time on twelve | **Missed** |
| Small saves add under a quarter | 230% | **Missed** |
| A rolling restart loses under 1 s a slot | 1.65 s | **Missed** |
| The reported bill is within one point | Three runs were 1.1 to 3.3 points off | **Missed** |
| Every request ends within 5 s under faults | [No long fault check passed](../checks/long-fault-checks-of-0.6.md) | **Missed** |
| An overload keeps 90% of the peak | 26 to 73% in two forms, before the last change of the windows | **Missed** |
| [The rows of speed](../speed/targets-of-speed.md) | `load` and Python's `table` are also up to 11% slower than in 0.5 | **All missed** |
| [Buckets](../files/buckets.md) reach 80% of the local rate | 67% for backups and CSV | **Missed** |
| [A backup](../files/continuous-backup.md) sends under 5% after a change of 1% | 1.05%. Its cost to a campaign with 100 million results was not measured | Met in part |
| [A rate](../jobs/rates.md) is reached to 95% | 99% on calm cores, and 49 to 99% on starved ones | Met in part |
| [Rate, memory and disk stay level](../checks/ageing.md) for 90 minutes | The rate did. Memory and disk grew, and the fix for the disk has had no long run | **Missed** |

### Its promises that changed

[The changelog](../../CHANGELOG.md#what-you-may-need-to-change-from-05) has each change from 0.5, with its upgrade step. One new promise is weaker than was planned: since [2520](../bugs/2520-late-run.md), a run resumes from the save that its job had when its claim took effect, and not when the run began.

### Its last checks

None of them found a loss or a wrong answer that is still open.

| Check | Commit | Outcome |
|---|---|---|
| [The long fault checks](../checks/long-fault-checks-of-0.6.md) | Up to b520d498 | **All 13 failed** their bound of 5 s within 245 s. The short form failed often on busy cores. |
| [A record of requests](../checks/record-of-the-release-0.6.md), by someone who wrote none of the code | Up to 727bed0c | **Three of nine runs failed** that bound, and one crashed its checker. About half of the plan was not run. |
| [Another, on the final code](../checks/record-of-the-release-0.6.md#on-the-final-code) | 99b1ec92 | **Two of five runs failed** that bound, by up to 11.3 s, while the host stole up to 60%. The late change of the windows is not ruled out as a cause. One of them also never widened its bag. |
| `.ci/run`, uncached | b8c9f848, which has the final code | Passed, in 31 minutes beside other checks |
| The same again | d4c050f0 | **Two tests reached their limit of 60 s** while the host stole up to half of the cores, so the fault checks were skipped. Each made 3,000 commits in a row, since a lone slot now stores first. They work ahead again, as in 0.5, and smaller twins keep the lone slot. Starvation is the inferred cause, and no whole run came after that. |
| The simulation | b520d498, 2cd555f0 and 99b1ec92 | 1,498 fresh seeds passed: 48 from 9100001, 1,100 from 9200001, and 350 from 9300001. **The aim was 2,000,** and only the last 350 had the final code. |
| [Planted bugs](../checks/planted-bugs-of-0.6.md) | About 727bed0c | **Only 57 of 336 ran.** Five were missed at first, and are caught now. |
| [The cases of earlier bugs](older-cases.md) | 2ea2cdf1 and a1641405 | All 537 ran, on those two builds. They found the hang 2920. **Four have no verdict,** two passed only on a third run with more cores, and five show 88, 89 and 1009. |
| [The rehearsal](../speed/whole-bill.md#the-rehearsal-of-release-06) | From b520d498 | **One run failed its audit of resumed states** for two of 442,099 jobs. A bug in the benchmark fits that, but the cause is only inferred. |
| [The ageing run](../checks/ageing.md) | About a1641405 | All 6,125,030 jobs counted once after a restore. A fault check of backups beside it **failed** the bound. |
| [Upgrades, stored data and installs](release-0.6.md) | Up to 85f56bef | Passed. New clients need all nodes to be upgraded first. |
| A real GPU | | **Not run,** since none could be had |

## Promises that changed in 0.5

The changelog has each upgrade step.

| Bug | Change |
|--:|---|
| 927, 1177 | `--until-done` fails if a limit or idleness ends it, or if it loses a job to an emptied space. An idle worker of such a space succeeds (1250). |
| 996, 1112 | A space with a quota refuses writes while unacknowledged named takes keep twice that quota. |
| 997 | Writes that need more of a quota wait while shard 0 is down. |
| 901 | A moved member stays in its group. |
| 908 | Setting a cap needs every shard. |
| 917 | A claim whose read times out ends with `outcome_unknown`. |
| 1022 | An undecodable answer costs its job a try, and no longer ends the worker. |
| 945 | Workers of futures must be upgraded with their programs, and calls refuse more of what they cannot copy. |
| 1178 | A backup's pause may last one round trip, if that is over half a second. |
| 941, 1156 | The manual says less than it did: any background process that keeps the output open fails its job, and `1.234` beside `7` is a fraction. |
| 926 | A request that could miss a script's held result [waits up to 4 s](../workers/announced-results.md) for it. While a node is down, a script's slot waits a second after each job. |
| 1211 | Python's `jobs` ends at its limit without an error if only its program's own jobs are left after 10 s. |
| 460 | `export` refuses a text that could run as a formula behind a separator. |
| 457 | A worker or `wait` that cannot tell whether there was a job exits with 6. |
| 1001 | A node may take back jobs whose unfinished values keep its disk full. |
| 1110 | Large answers of named claims and updates count towards the bound on kept answers. |
| 1161 | A taker that dies amid its take of a member delays the last job by up to a minute. |
| 1234 | A pause, `--ordered` and the command `watch` cover ints and floats together. |
| 1243, 1371 | `load` asks for the types of quoted numbers that may be an export's, and refuses a pattern that meets a broken link to a folder. |
| 1310 | A node that starts beside a rehearsal which it has never met stops. |
| 1233 | Setting a quota is confirmed only once every shard has it. |
| 1456 | A `count` or `held` of a script's jobs waits for their announced results. |
| 1500 | HTTP's `set_bag` refuses an `id`. |
| 1501 | For about 1% of durations, Python cannot repeat a named request of its older library. |
| 1560 | `load` refuses a pattern that meets any broken link, unless that is named like a log. |
| 1581 | Python's `jobs` raises if its space is emptied under a job, even with `keep_going`. |
| 1592 | The manual now says that claims stop a little late at a quota. They did at 132 to 138% of one, and not at 125%. |
| 1613 | Beyond 16 idle scans on a shard, a move may end the oldest at once. |

## The checks of release 0.5

| Check | Commit | Outcome |
|---|---|---|
| The fault check with default settings, on eight cores | Before and after 1610 to 1612 | **Failed** its bound of 5 s, after 476 and 492 s. It has not run since 1613. |
| The same for 30 minutes with `--max-stall 60s`, only to cover the other promises; seed 2069715757, no Python | 17300428 | No violation in 4.6 million requests and 196 faults. **Twelve stalls passed 5 s,** and the longest took 7.9 s. Nine were moves, two `top`s and one a scan. |
| [The second checker's whole plan](../checks/record-of-release-05.md) | 17300428 | **Failed,** with no loss or wrong answer. Five requests took up to 5.3 s. Its three mistakes of its own, 1670 to 1672, have [since been mended](../checks/record-of-saves-and-copies.md#the-checkers-own-mistakes). |
| The simulation | About 635fd88c and 17300428 | All 600 seeds from 8100001 passed, and all 2,000 from 8200001. |
| Planted bugs | About 635fd88c | 272 of 277 were caught. The other five were planted anew, and then caught. |
| The cases of earlier bugs and of sections F and H, with the long ones | About 635fd88c | **Nine of 366 failed.** Five show 88, 89 and 1009, one became 1660, and one is the unedited `work_ends_wrongly`. `update_reads_whole_bag_on_the_loop` and `reconnecting_holders_swamp_the_leader` each passed one later run on quieter cores. |
| Those of sections A to E and G | 56ff48b2 | 170 of 171 passed. **941's failed.** |
| [A million slots](../speed/cost-of-release-05.md), with preemption and a killed server | f12d6fe5 | Each job counted once, in all three runs. So it did in one at cbe29c9f, which lost 0.54% of the paid time. |
| Upgrades of a running 0.4 under load, with its libraries | db703777 to 014a05da | Seven were exact. In an eighth, the tester's check of a watch hung, probably by its own race. |
| `TestARollingUpgrade` | 3954cb38 | **Failed once,** and its output was lost. About 45 later runs passed, and no cause is known. |
| The demo in a fresh clone, and campaigns from a wheel and a git URL | cb273101 | Passed |

## Earlier checks that failed

All of these ran beside other work. Unless a row names its cores, there were about two runnable threads for each.

| Check | Outcome |
|---|---|
| The fault check with default settings, on eight cores of its own | All five runs broke `live` within three minutes, which is [bug 171](171-five-replicas-break-the-bound.md#counting-hops). |
| The same on 32 idle cores, at dfb909b4 | It broke `live` after 162 s. |
| The same on eight cores, after the fixes of 1300 to 1307 | Both runs broke `live`, after 153 and 378 s. It has not run since 1308, or since a part of 1301 was undone. |
| `TestShortForm` after those fixes | Its cluster with small thresholds broke `live` once on quiet cores, and three clusters did while the host took 30% of them. |
| `TestShortForm` on three to eight cores | It broke `live` in four runs. Its fourth cluster alone, on two cores, did in one run of six, and in two of six at 515e6a67. |
| The second checker, in the runs of bug 641 | One stalled run reported 62 lost tuples. `trip` had stopped collecting them. An experiment repeated that with 139 tuples, which were all still there. `check-completed` failed too, as did `no-failed-request` under the fix of 1192 that was undone. |
| The second checker with `-short`, on three busy cores | It broke `live` 630 times, and `check-completed` and `repairs-itself` three times each. A lighter run passed. Its test of itself missed a forged cap of `mix`, and now accepts any broken promise for it. |
| The second checker, in the case of 641 | `no-failed-request` failed twice, on an `out` that got `outcome_unknown` while its space was dropped. |
| `test_active_learning_is_exact_despite_kills` | It timed out once inside OpenBLAS, at a load of 100. The tests now give that one thread. |
| `TestOneLargeTupleReachesACrowdOfHTTPCallersWithNoHangUp` | Its node once never became ready, at a load of 90. |
| `large_parquet_export_is_unreadable` | It timed out once, and passed when it was run again. |
| `TestFinishedWorkIsKept` | It failed once, probably from bug 1212. |
| `TestShortForm`, seed 3783812850 | It broke `live` before any fault. That may be bug 171, and is not explained. So did seed 822257824 before the fixes of the servers, with a move after `recover`. |
| `faultcheck --faults recover` | It broke `live` in three of four runs, and passed twice with `--ops 500`. |
| `TestDataFolders/another_user's` | Once, a new node logged nothing for 60 s. That is not explained. |
| The 318 cases of earlier bugs | 310 passed. Five show the open bugs 88, 89 and 823, and `work_ends_wrongly` is known to need an edit. Two that time the cluster failed, and passed on quieter cores. |
| The testers' `mix` and `ferry` workloads | They assume the old rules of groups, and pass once they allow for the new ones. |

## Left undone in 0.5

- The long checks after the fixes of 1613, 1631, 1680 to 1684 and 1690.
- Spin models of left-out nodes and of mending values. Six other models were written after their code.
- About 30 new tests were never seen to fail without their fixes, among them those of 900, 905, 912, 914, 917 to 920, 925, 929, 938, 940, 992 to 995 and 1002 to 1004. Their bugs' cases did fail before.
- Announced results in the simulation's campaigns.
- The tests of 1011, 1017, 1109, 1163, 1191, 1230, 1231, 1250 and 1263 were not seen to fail either, nor some of those of 93, 242, 926, 1015, 1020, 1196, 1197 and 1237.
- One table of what every kind of request is charged.
- Timing open probes, counts, moves, loads into wide bags, column loads and large caps.
- The parts of Pebble that [the reading](../checks/reading-raft-and-pebble.md) left out.

## Leads without a case

These come from reading, or were seen once.

- A TSV export with the texts `nan`, a tab and `1e5` once loaded back as floats.
- A copied `OrderedDict` that is its own `__dict__` loses its attributes.
- A move may still wait 20 s while other shards' views fill its node's room for them.
- Three of 19 repairs from two damaged stores waited for the third node, and no log said why.
- The scrubber once said nothing of a deleted table for 50 s.
- A frozen worker once vanished from the dashboard, and a client of a full node once had its connection reset.
- Signal handlers in native code hide a preemption from a call.
- With 500 quotas, idle nodes used three times the memory of 0.4.

# The state of every bug

The [README](../../README.md#known-issues) says what each open bug does. Released formats: 1 at b6b8831, 2 at b09b0e1, 3 at 05dc9b3, 4 at 5b892d3d, 5 at 28d4a6db and 6 at 85f56bef, whose code wrote `testdata/release/0.6`. [The work towards 0.6](towards-0.6.md) has the bugs from 1800 on, and the checks since release 0.5. Some testers only reran a bug's case, or ran the mended code without reproducing the bug. A fixed bug's file names any limit that is left.

| Bug | Kind | State |
|--:|---|---|
| 2990, 2991 | Other | [Open](../checks/record-of-the-release-0.6.md#the-checkers-own-mistakes), in the second checker only |
| 2920 | Hang | [Fixed](../bugs/2920-new-processes-outlast-an-urgent-jobs-delay.md) in 0.6 |
| 2890 | Other | [Fixed](release-0.6.md#the-documented-programs-of-05) in 0.6 |
| 2810, 2811 | Loss, Wrong answer | [Fixed](../checks/breaking-backups-and-rates.md) in 0.6 |
| 2790 to 2793 | Other | [Fixed](../checks/record-of-the-speed-work.md#what-the-runs-found) in 0.6 |
| 2720 to 2723 | Loss, Wrong answer, Other | [Fixed](../checks/breaking-the-speed-work.md) in 0.6 |
| 2640 | Hang | [Fixed](../storage/sorted-runs.md#an-index-that-was-built-for-ever-2640) in 0.6 |
| 2700 | Hang | [Fixed](../jobs/rates.md#a-pause-that-did-not-end-2700) in 0.6 |
| 2480 | Other | [Fixed](../checks/record-of-saves-and-copies.md#what-the-runs-found) in 0.6 |
| 2460 | Loss | [Open](2460-results-in-a-buffer.md); no fix is known |
| 2461 | Wrong answer | [Open](2461-torn-write-in-place.md); only refusing writes in place would fix it |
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
| 1831 | Hang | [Open](1831-waiters-on-a-wide-bag.md) |
| 2342 | Hang | [Open](2342-wrong-after-outlasts-its-worker.md) |
| 2343 | Hang | [Open](2343-nested-errors-take-ever-longer.md) |
| 2344 | Other | [Open](2344-tight-process-limit-dumps-stacks.md) |
| 93 | Loss, Wrong answer | [Open](93-clones.md); it has no fix |
| 242 | Loss | [Open](242-no-room-for-a-kept-snapshot.md); it has no fix |
| 456 | Loss | [Open](456-first-row-of-column-words.md); it has no fix |
| 387 | Wrong answer | [Open](387-signal-later-than-the-grace.md); it has no fix |
| 531 | Wrong answer | [Open](531-state-that-a-copy-cannot-see.md); it has no fix |
| 88 | Hang | [Open](88-dead-node-and-power-cut.md); a fix was undone, since it lost data |
| 89 | Hang | [Open](89-named-open-takes-wait.md) |
| 171 | Hang | [Open](171-five-replicas-break-the-bound.md) |
| 641 | Hang | [Open](641-wide-updates-stall.md) |
| 1009 | Hang | [Open](1009-named-takes-wait-for-the-home.md) |
| 1213 | Hang | [Open](1213-script-waits-for-its-witness.md) |
| 1387 | Hang | [Open](1387-report-waits-behind-a-refused-result.md) |
| 1424 | Hang | [Open](1424-cancel-of-noted-jobs.md) |
| 1216 | Other | [Open](1213-script-waits-for-its-witness.md) |
| 1660 | Other | [Open](1660-claims-pass-the-memory-with-cgo.md) |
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

[The changelog](../../CHANGELOG.md#what-you-may-need-to-change) has each change from 0.5, with its upgrade step. One new promise is weaker than was planned: since [2520](../bugs/2520-late-run.md), a run resumes from the save that its job had when its claim took effect, and not when the run began.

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

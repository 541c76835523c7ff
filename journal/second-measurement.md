# The second measurement against 0.3

A base takes 0.52 of 0.3's time and 0.67 of its CPU. Some runs of 0.3 were slow, which flatters both: against its
[earlier figures](first-byte.md) they are 0.63 and 0.74. A night is not clearly quicker. Updates are visible in under
half the time, and over three times as many are made visible each second.

- 0.3: `be36735ee636ed7014f9b4ed13020e9b86b1a9c8`
- new: `e2e880342f71e1fb907375ce9364b4c1ba6518b1`

**The measurement is incomplete.** It had 23 minutes, builds included, and the plan underestimated how long a turn takes.

- Each build had two turns, and not three. So a median here is the middle of two runs, and the range gives both.
- 0.3 has no figures for xrefs, the last shape. Both times, the 190 s for all six shapes ran out during its base.
  The new build did all six in 146 and 148 s.
- The new build has no figures for the dense case. Only 60 s were left for it, and its base had not finished by then.
- One update on 96 nodes was not run.

## Method

As in [the first measurement](first-byte.md#method), with seed 78 and the new commit's scripts for both builds: a machine
of 32 cores (AMD EPYC, 128 GiB, ext4) that ran nothing else, four nodes of two workers, and six shapes of 16 million
triples with one night each. The builds took turns, 0.3 first, without a warm-up. The changes were measured together.

CPU counts the nodes and the `ingest` and `run` clients, so it includes the new client's parsing. Bytes sent leave out the
ingest. Every expected answer was right in the 45 steps that finished, and so was the query after each update.

```sh
python3 new/benchmarks/first_byte.py graphs/* --binary $BINARY --nodes 4 --workers 2 --folder .
# ./six is a script: exec taskset -c 0-5 $BINARY "$@"
python3 new/benchmarks/updates.py --binary ./six --nodes 6 --seconds 5 --folder .
# dense/ is from `generate --triples 126000000 --seed 78 --real-nights`, with the night's --patch
python3 new/benchmarks/first_byte.py dense --binary $BINARY --nodes 4 --workers 1 --ram-mib 512 --limit-cache --folder .
```

The machine's host was not quiet. Its CPUs waited for the host 74 and 247 s in the turns of 0.3, and 37 and 13 s in the new
build's, against at most 4 s in the first measurement. The second turns include the dense case.

## Against the targets

| | Must | Aim | Measured | Verdict |
| --- | --- | --- | --- | --- |
| A base's CPU | 2× less | 3× | 1.5× (1.3× against the earlier figures) | missed |
| A base's time | 1.7× quicker | 2.5× | 1.9× (1.6× against the earlier figures); no shape is slower | undecided |
| Disk at rest | 0.65 | 0.5 | 0.61 | must met |
| Bytes between nodes | 0.65 | 0.5 | 0.57, after the ingest | must met |
| Nights | none slower | | generated takes 1.21× the time | missed in these runs |
| One update until visible, on 6 nodes | 50 ms | 25 ms | 36 ms to add, 49 ms to delete | must met, on a nearly empty graph |
| Updates a second, 400 clients on 6 cores | 500 | 2,000 | 681 | must met |
| One update's CPU on 96 nodes | 10× less | 30× | 2.3× on 6 nodes | not measured |
| Dense first run: time; fullest disk | 2×; 0.55 | 3×; 0.4 | 0.3 only | not measured |
| Dense night: time; CPU; bytes read | 2.5×; 3×; 2× | 5×; 5×; 4× | | not measured |

The targets' mean also includes LUBM, which was not run.

## The ratios

New over 0.3: the geometric mean, over the five shapes without xrefs, of the ratios of medians, and the lowest and highest shape.

| | Base | Night |
| --- | --- | --- |
| Time | 0.52 (0.34–0.67) | 0.88 (0.50–1.21) |
| Ingest | 0.26 (0.14–0.40) | 0.68 (0.37–0.94) |
| CPU | 0.67 (0.60–0.71) | 0.76 (0.59–0.90) |
| Written | 0.56 (0.41–0.64) | 0.61 (0.52–0.70) |
| Sent after the ingest | 0.57 (0.51–0.65) | 0.55 (0.34–0.74) |
| Disk at its fullest | 0.60 (0.55–0.66) | 0.61 (0.55–0.68) |
| Disk at rest | 0.61 (0.55–0.68) | 0.61 (0.55–0.68) |

Two other comparisons show how much the slow runs matter. The second is across machines and seeds, so it is only a check.

| | Base: time | Base: CPU | Night: time | Night: CPU |
| --- | --- | --- | --- | --- |
| The better run of each build, five shapes | 0.58 | 0.71 | 0.97 | 0.77 |
| Against 0.3 in the first measurement, six shapes | 0.63 | 0.74 | 1.03 | 0.78 |
| What the first measurement found | 0.72 | 0.79 | 0.95 | 0.79 |

## The base

Median (range) of two runs.

| Shape | Build | Time, s | Ingest, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 6.62 (5.42–7.81) | 2.79 (2.20–3.38) | 51.3 (44.2–58.4) | 1742 (1723–1761) | 946 (936–956) | 1322 (1310–1335) | 1244 (1234–1254) |
| generated | new | 3.63 (3.54–3.73) | 0.72 (0.64–0.80) | 34.6 (34.4–34.7) | 967 (959–976) | 539 (536–543) | 732 (727–737) | 688 (684–692) |
| taxa | 0.3 | 8.59 (8.03–9.15) | 3.24 (3.00–3.47) | 76.9 (73.6–80.3) | 4097 (4096–4098) | 2130 (2126–2134) | 3615 (3602–3628) | 3361 (3360–3363) |
| taxa | new | 4.75 (4.50–5.00) | 1.29 (1.29–1.29) | 50.8 (48.4–53.1) | 2628 (2628–2628) | 1247 (1244–1249) | 2383 (2382–2383) | 2282 (2281–2282) |
| cohort | 0.3 | 5.62 (4.61–6.62) | 2.67 (2.27–3.06) | 45.8 (37.7–54.0) | 1783 (1782–1783) | 922 (919–925) | 1556 (1553–1560) | 1459 (1458–1461) |
| cohort | new | 3.19 (2.98–3.40) | 0.74 (0.69–0.80) | 32.0 (30.2–33.8) | 1019 (1019–1019) | 520 (520–521) | 904 (900–908) | 850 (850–850) |
| signal | 0.3 | 10.62 (8.12–13.12) | 5.69 (4.36–7.02) | 60.9 (57.5–64.4) | 1487 (1482–1493) | 771 (766–775) | 1102 (1102–1103) | 1045 (1045–1046) |
| signal | new | 3.62 (3.53–3.72) | 0.80 (0.76–0.84) | 36.7 (36.0–37.5) | 947 (946–949) | 498 (497–500) | 707 (706–707) | 672 (672–672) |
| lineage | 0.3 | 8.13 (7.84–8.43) | 2.59 (2.57–2.61) | 73.1 (70.9–75.3) | 3913 (3842–3984) | 2051 (2022–2080) | 2171 (2170–2171) | 1960 (1958–1961) |
| lineage | new | 5.44 (5.22–5.66) | 0.72 (0.66–0.77) | 52.0 (50.5–53.4) | 1611 (1608–1615) | 1050 (1049–1050) | 1241 (1239–1244) | 1140 (1138–1142) |
| xrefs | new | 3.76 (3.59–3.93) | 0.76 (0.67–0.85) | 37.9 (36.4–39.5) | 1634 (1597–1671) | 1031 (1012–1049) | 1246 (1245–1248) | 1141 (1132–1149) |

## The night

Median (range) of two runs.

| Shape | Build | Time, s | Ingest, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 0.45 (0.41–0.49) | 0.10 (0.10–0.10) | 5.0 (4.7–5.4) | 50.7 (49.5–51.9) | 57.0 (53.8–60.1) | 1273 (1262–1284) | 1264 (1254–1274) |
| generated | new | 0.54 (0.50–0.59) | 0.07 (0.07–0.07) | 3.8 (3.1–4.5) | 26.2 (25.7–26.7) | 19.5 (19.0–20.1) | 703 (698–707) | 699 (695–703) |
| taxa | 0.3 | 0.33 (0.31–0.34) | 0.13 (0.13–0.13) | 2.5 (2.5–2.6) | 83.8 (83.3–84.3) | 43.5 (43.2–43.8) | 3444 (3442–3445) | 3410 (3409–3412) |
| taxa | new | 0.28 (0.27–0.28) | 0.09 (0.09–0.09) | 2.3 (2.3–2.3) | 50.3 (50.2–50.3) | 25.7 (25.6–25.7) | 2331 (2331–2332) | 2313 (2312–2313) |
| cohort | 0.3 | 0.32 (0.30–0.34) | 0.09 (0.07–0.11) | 2.7 (2.6–2.9) | 32.2 (32.1–32.3) | 24.5 (22.7–26.3) | 1485 (1484–1487) | 1474 (1472–1475) |
| cohort | new | 0.34 (0.33–0.34) | 0.08 (0.08–0.09) | 2.5 (2.4–2.5) | 22.6 (22.6–22.6) | 18.2 (16.9–19.5) | 872 (872–872) | 863 (862–863) |
| signal | 0.3 | 0.70 (0.43–0.98) | 0.21 (0.14–0.29) | 3.0 (2.6–3.5) | 24.7 (24.6–24.8) | 13.7 (13.6–13.8) | 1069 (1068–1069) | 1060 (1060–1061) |
| signal | new | 0.35 (0.34–0.36) | 0.08 (0.08–0.08) | 2.1 (2.1–2.2) | 14.1 (14.0–14.1) | 8.3 (8.3–8.3) | 686 (685–686) | 681 (681–681) |
| lineage | 0.3 | 0.85 (0.83–0.88) | 0.10 (0.09–0.10) | 10.8 (10.7–10.9) | 117.7 (117.0–118.3) | 92.3 (92.1–92.5) | 2017 (2015–2018) | 1990 (1988–1992) |
| lineage | new | 0.85 (0.78–0.93) | 0.08 (0.07–0.09) | 6.4 (6.3–6.5) | 79.4 (79.2–79.5) | 53.0 (52.9–53.1) | 1178 (1176–1180) | 1159 (1157–1161) |
| xrefs | new | 0.31 (0.27–0.34) | 0.08 (0.07–0.09) | 2.7 (2.6–2.9) | 38.8 (38.7–38.9) | 26.1 (25.6–26.7) | 1171 (1169–1173) | 1149 (1147–1151) |

## Updates

Six nodes of one worker shared six cores. The clients were not held to those, and their CPU is not counted. The graph held
only a schema of 20 triples, and clients began new updates for 5 s. Median (range) of two runs.

| Clients | | 0.3 | New |
| --- | --- | --- | --- |
| 1 | Adding, median, ms | 82 (82–83) | 36 (35–36) |
| 1 | Deleting, median, ms | 118 (111–125) | 49 (47–50) |
| 1 | Adding, slowest, ms | 141 (126–156) | 56 (44–68) |
| 1 | Deleting, slowest, ms | 165 (135–196) | 95 (93–96) |
| 1 | CPU an update, ms | 414 (395–434) | 182 (175–189) |
| 400 | Updates a second | 202 (173–231) | 681 (669–692) |
| 400 | Adding, p99, ms | 2528 (2365–2691) | 680 (676–683) |
| 400 | Deleting, p99, ms | 3746 (3493–3999) | 719 (716–721) |
| 400 | CPU an update, ms | 24 (23–25) | 7.6 (7.4–7.8) |

## The dense case

Four nodes of one worker, each held to 512 MiB with its page cache, took 126 million triples: 17 bytes of memory a triple.
The disk's speed was not limited. Only the base of 0.3 finished, once. Its night was cut off when the case's 210 s ran out.

| Time | Ingest | CPU | Read | Written | Sent after the ingest | Disk at its fullest | Disk at rest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 155 s | 43 s | 715 s | 38.6 GB | 30.0 GB | 9.3 GB | 17.4 GB, 138 bytes a triple | 9.8 GB, 78 bytes a triple |

## What got slower

- Both new nights of generated (0.50 and 0.59 s) were slower than both of 0.3 (0.49 and 0.41 s), despite a quicker ingest.
  The cause was not looked for.
- The night of cohort took 0.34 and 0.33 s, against 0.34 and 0.30 s.
- The worse new night of lineage took 0.93 s, against at most 0.88 s.
- The nights' mean of 0.88 owes much to one run of 0.3 in which signal took 0.98 s, against 0.27 s in the first measurement.

## For the next measurement

The two builds took 264 s side by side. One turn of the new build needs 150 s for the six shapes, though their timed steps
add up to 27 s, and 35 s for the updates. 0.3 needs over 190 s for the shapes and over 210 s for the dense case.
Three turns of everything need most of an hour.

# From the first byte: the first steps against 0.3

What do the first changes since 0.3 gain, from the first byte sent to the published version? A base takes 0.72 of the
time. A night takes about as long as before. The disk holds 0.70 of the bytes.

- 0.3: `be36735ee636ed7014f9b4ed13020e9b86b1a9c8`
- new: `0c0a650e80a016117050ad798c61e67782e9f41a`

The changes were measured together, so this entry does not say what each gains. The data fits the memory here, so it
says nothing about graphs that do not. There was no look-up load.

## Method

A quiet machine of 32 cores (AMD EPYC, 128 GiB, ext4) ran four nodes of two workers each, over loopback. The builds
took turns, 0.3 first, three times each, without a warm-up. Every expected answer was right in all 72 steps.

Each shape has a base of `--triples 16000000` and one night, with seed 77, in four files each (15 GiB in all, held in
memory). `generated` comes from 0.3's `tessera generate`. The shapes taxa, cohort, xrefs, signal and lineage come from
a separate generator, `workloads SHAPE`, which takes the same options.

```sh
cargo build --release --locked -p tessera    # in a checkout of each commit, old/ and new/
C="old/target/release/tessera generate --seed 77 --triples 16000000" G=graphs/generated
for n in 0 1; do
  mkdir -p $G/$n
  for p in 0 1 2 3; do $C --night $n --part $p/4 > $G/$n/$p.nt; done
  $C --night $n --expect > $G/$n.expect
done                                         # and likewise for the other shapes
for build in old new old new old new; do
  python3 new/benchmarks/first_byte.py graphs/* --binary $build/target/release/tessera \
    --nodes 4 --workers 2 --folder .
done
```

Time includes the ingest. CPU and bytes count until the nodes are idle. Disk is the growth of the whole file system,
for all four nodes, sampled every 0.2 s.

## The ratios

New over 0.3: the geometric mean, over the six shapes, of the ratios of medians, and the lowest and highest shape.

| | Base | Night |
| --- | --- | --- |
| Time | 0.72 (0.66–0.78) | 0.95 (0.85–1.00) |
| Ingest | 0.48 (0.44–0.61) | 0.88 (0.80–1.00) |
| Time after the ingest | 0.88 (0.76–0.95) | 0.98 (0.92–1.06) |
| CPU | 0.79 (0.73–0.89) | 0.79 (0.66–0.97) |
| Disk at rest | 0.70 (0.63–0.75) | 0.70 (0.63–0.75) |
| Disk at its fullest | 0.70 (0.64–0.75) | 0.70 (0.63–0.75) |
| Sent after the ingest | 0.68 (0.61–0.74) | 0.62 (0.40–0.77) |
| Written | 0.63 (0.49–0.73) | 0.71 (0.62–0.76) |

## The base

Median (range) of three runs.

| Shape | Build | Time, s | Ingest, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 5.82 (5.55–5.89) | 2.33 (2.26–2.41) | 47.6 (42.5–49.2) | 1752 (1703–1754) | 951 (922–954) | 1328 (1308–1331) | 1248 (1227–1251) |
| generated | new | 4.13 (4.12–4.32) | 1.09 (0.98–1.11) | 38.8 (37.8–40.5) | 1079 (1074–1098) | 614 (609–624) | 848 (845–860) | 785 (783–794) |
| taxa | 0.3 | 7.32 (7.09–7.38) | 2.80 (2.66–2.82) | 63.6 (62.7–67.1) | 3990 (3987–3997) | 2081 (2078–2081) | 3532 (3528–3537) | 3308 (3305–3314) |
| taxa | new | 5.18 (5.05–6.37) | 1.71 (1.63–1.87) | 48.2 (48.1–59.7) | 2926 (2926–2929) | 1435 (1435–1441) | 2634 (2634–2637) | 2494 (2494–2497) |
| cohort | 0.3 | 5.42 (5.05–5.88) | 2.55 (2.43–2.68) | 44.9 (41.4–47.4) | 1779 (1770–1782) | 920 (910–922) | 1551 (1545–1554) | 1456 (1440–1458) |
| cohort | new | 3.57 (3.42–3.71) | 1.12 (1.09–1.14) | 33.7 (32.0–34.6) | 1186 (1185–1187) | 627 (627–629) | 1040 (1039–1041) | 978 (976–978) |
| xrefs | 0.3 | 5.63 (5.31–6.20) | 2.05 (2.05–2.28) | 50.9 (47.1–56.5) | 3103 (3037–3104) | 1641 (1618–1643) | 2075 (2075–2077) | 1884 (1883–1910) |
| xrefs | new | 4.37 (3.88–5.32) | 1.01 (0.97–1.27) | 40.1 (37.4–50.8) | 1880 (1880–1898) | 1188 (1185–1196) | 1443 (1440–1446) | 1358 (1320–1360) |
| signal | 0.3 | 5.91 (5.76–6.01) | 2.79 (2.77–2.89) | 45.9 (45.7–49.6) | 1521 (1513–1522) | 786 (784–787) | 1123 (1120–1123) | 1064 (1062–1064) |
| signal | new | 4.21 (3.84–4.23) | 1.25 (1.23–1.26) | 40.8 (37.0–42.1) | 1089 (1088–1090) | 583 (580–583) | 848 (847–848) | 794 (794–794) |
| lineage | 0.3 | 8.15 (7.53–8.45) | 2.54 (2.41–2.67) | 75.0 (66.1–78.3) | 3955 (3937–4083) | 2068 (2059–2119) | 2171 (2170–2180) | 1958 (1957–1960) |
| lineage | new | 5.99 (5.93–6.56) | 1.11 (1.03–1.14) | 55.1 (54.7–60.0) | 1937 (1900–1942) | 1268 (1250–1271) | 1462 (1461–1465) | 1339 (1338–1341) |

## The night

Median (range) of three runs.

| Shape | Build | Time, s | Ingest, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 0.47 (0.42–0.53) | 0.09 (0.08–0.10) | 5.4 (4.8–5.8) | 48.5 (47.7–49.9) | 60.8 (53.1–63.5) | 1278 (1255–1281) | 1268 (1246–1271) |
| generated | new | 0.46 (0.42–0.51) | 0.08 (0.07–0.08) | 3.9 (3.4–4.2) | 29.9 (29.4–31.8) | 24.4 (23.6–24.5) | 799 (797–810) | 797 (795–807) |
| taxa | 0.3 | 0.30 (0.28–0.33) | 0.10 (0.10–0.11) | 2.4 (2.3–2.4) | 80.4 (80.2–81.2) | 42.5 (42.2–42.6) | 3388 (3384–3393) | 3355 (3352–3362) |
| taxa | new | 0.28 (0.25–0.37) | 0.09 (0.09–0.12) | 2.2 (2.0–3.1) | 54.9 (54.2–55.0) | 28.0 (27.9–28.1) | 2548 (2547–2550) | 2527 (2527–2530) |
| cohort | 0.3 | 0.34 (0.31–0.36) | 0.10 (0.09–0.11) | 2.9 (2.5–3.2) | 31.9 (31.3–32.2) | 25.1 (24.7–25.1) | 1480 (1470–1487) | 1470 (1463–1473) |
| cohort | new | 0.29 (0.28–0.31) | 0.08 (0.07–0.08) | 2.4 (2.4–2.4) | 22.9 (22.8–23.5) | 19.3 (18.1–21.2) | 994 (989–995) | 989 (987–989) |
| xrefs | 0.3 | 0.37 (0.34–0.38) | 0.09 (0.09–0.10) | 4.9 (4.8–4.9) | 55.3 (54.9–55.8) | 45.4 (43.9–45.9) | 1933 (1933–1937) | 1909 (1909–1913) |
| xrefs | new | 0.34 (0.31–0.34) | 0.08 (0.07–0.08) | 3.2 (2.7–3.5) | 42.1 (42.0–42.2) | 27.5 (27.3–27.7) | 1360 (1353–1387) | 1338 (1336–1338) |
| signal | 0.3 | 0.27 (0.27–0.29) | 0.10 (0.09–0.10) | 2.0 (2.0–2.2) | 24.9 (24.6–25.2) | 13.8 (13.7–13.8) | 1088 (1086–1088) | 1079 (1077–1079) |
| signal | new | 0.27 (0.24–0.27) | 0.08 (0.07–0.08) | 1.9 (1.9–1.9) | 18.1 (17.6–18.5) | 10.2 (10.2–10.2) | 811 (811–811) | 805 (804–805) |
| lineage | 0.3 | 0.78 (0.76–0.85) | 0.08 (0.08–0.09) | 9.8 (9.7–11.0) | 116.3 (116.1–116.7) | 91.8 (91.3–92.6) | 2015 (2014–2017) | 1989 (1988–1990) |
| lineage | new | 0.78 (0.76–0.81) | 0.08 (0.08–0.08) | 6.8 (6.7–7.1) | 86.4 (85.6–86.7) | 57.6 (56.7–57.6) | 1378 (1377–1381) | 1360 (1359–1363) |

## What got slower

No shape's median got worse in any column of the two tables. But:

- The nights' time shows no clear gain. For lineage and signal the median is unchanged, and for every shape but cohort
  it lies within 0.3's range. Times are rounded to 0.01 s, and the version is polled every 0.02 s.
- The night of generated is slower after the ingest: 0.39 s against 0.37 s by the median, within 0.3's range.
  The same holds for signal: 0.19 s against 0.18 s.
- The first new run of taxa's night was worse than every run of 0.3: 0.37 s against at most 0.33 s, and 3.06 s of CPU
  against at most 2.41 s. In that run the machine's CPUs waited longest for their host (4.0 s, against 0.5–2.2 s).
- The second new run of lineage's night took 0.81 s, against 0.76 s in the run of 0.3 before it.
- The worst new base of xrefs (5.32 s) is no quicker than 0.3's best (5.31 s).

Most of the base's gain is in the ingest. What follows it takes 0.88 of the time.

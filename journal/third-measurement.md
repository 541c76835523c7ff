# The third measurement against 0.3

With 17 bytes of memory a triple, a first run is 3.0 times as quick as with 0.3, and the first night 4.3 times. With ample memory a base is 2.0 times as quick.
All three targets for CPU are missed. So is the time to delete one triple, and the plain night of one shape is still slower.

- 0.3: `be36735e`
- new: `7e32336f` for the dense case, and `ba6cfde5` for the rest

## Against the targets

Ratios of the medians of three runs. "At worst" sets the new build's worst run against the best of 0.3.

| | Must | Measured | Verdict |
| --- | --- | --- | --- |
| Dense first run: time | 2× quicker | 3.0× (2.6× at worst) | met |
| Dense first run: fullest disk | 0.55 | 0.43 (0.43) | met |
| Dense night 1: time | 2.5× quicker | 4.3× (4.1×) | met |
| Dense night 1: CPU | 3× less | 2.4× (2.3×) | **missed** |
| Dense night 1: bytes read | 2× less | 10.9× (10.8×) | met |
| A base's time, six shapes | 1.7× quicker | 2.02×; the lowest shape has 1.77× | met |
| A base's CPU | 2× less | 1.73×; the lowest shape has 1.46× | **missed** |
| Disk at rest | 0.65 | 0.61 | met |
| Bytes between nodes, after the ingest | 0.65 | 0.58, but 0.71 in the dense case | met with ample memory |
| Nights | none slower | generated takes 1.11× the time; the other five 0.80 to 0.85 | **missed** by the medians; the ranges overlap |
| One update until visible, 10 million triples | 50 ms | 44 ms to add (50 in the worst run); 65 ms to delete (74) | **missed** for deleting |
| Updates a second, 400 clients on 6 cores | 500 | 525 (494 in the worst run) | met in two runs of three |
| One update's CPU on 96 nodes | 10× less | 1.9×, from one run each | **missed** |

## What was not measured

- **The second dense night of 0.3.** All three turns reached their limit of 410 s before the nodes were idle after it. Its first night alone took 140 to 154 s until then.
  The target is about the slowest night. The new build's slower night against the *first* of 0.3 is 2.9 times as quick (2.7 at worst), with 2.1 times less CPU and 8.5 times fewer bytes read.
- The second and third turns on 96 nodes, for lack of time.
- The dense case on the other five shapes, and LUBM, which the targets' means include.
- Queries, `deleting.py` (deletions and changes of rules), `uneven.py` (a slow or killed node), `tessera reason`, and night 60 against night 5.

## Method

As in [the first measurement](first-byte.md#method), with seed 8317, and the new commit's generator and scripts for both release builds. The machines had 32 cores
(AMD EPYC, 128 GiB) and ran nothing else. The builds took three turns each, 0.3 first, without a warm-up. The changes were measured together.
Every expected answer was right in the 87 steps that finished, and so was the query after each update.

```sh
# dense/ is from `generate --triples 63000000 --seed 8317 --real-nights`: the base and two nights, each night with its --patch
python3 new/benchmarks/first_byte.py dense --binary $BINARY --workers 1 --ram-mib 256 --limit-cache --disk-mb 60 --disk-iops 2500
python3 new/benchmarks/first_byte.py graphs/* --binary $BINARY --nodes 4 --workers 2
# ./six is a script: exec taskset -c 0-5 $BINARY "$@". ten/ has 10 million generated triples.
python3 new/benchmarks/updates.py ten/*.nt --binary ./six --nodes 6 --seconds 5
python3 new/benchmarks/updates.py --binary $BINARY --nodes 96 --ram-mib 1024 --clients 1 --seconds 5
```

A wrapper gave each script a time limit, and shortened what is not timed. It lifted the disk's limits while answers were checked, and checked the shapes' answers four at a time.
After the load for the updates, it waited for 2 idle seconds instead of 4 on six nodes, and for none on 96.

The machine's CPUs waited for their host for 0.5 to 2.4 s in each dense turn. In the other turns they waited 25, 8 and 2 s with 0.3, and 45, 6 and 1 s with the new build.
The first of each includes the 96 nodes. The same base's CPU varied by up to 17% between turns.

## The dense case

Four nodes of one worker each had 256 MiB with their page cache, 60 MB/s and 2,500 requests a second. Such small nodes are [no scale model](around-the-cache.md#method) of large ones.
Time ends at publication, and the rest counts until the nodes are idle. Here and below, a cell has the median and the range.

| Step | Build | Time, s | CPU, s | Read, MB | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| base | 0.3 | 128.1 (124.7–130.8) | 345.9 (330.9–381.4) | 20483 (20261–20548) | 14723 (14685–14728) | 4681 (4666–4681) | 8640 (8636–8652) | 4886 (4882–4888) |
| base | new | 43.4 (43.1–48.0) | 221.6 (216.3–247.5) | 5071 (4639–5105) | 6899 (6862–6906) | 3318 (3304–3320) | 3720 (3711–3747) | 2907 (2902–2911) |
| night 1 | 0.3 | 59.5 (57.5–60.1) | 66.7 (63.2–76.6) | 27023 (26966–28666) | 446 (426–454) | 363 (336–376) | 5173 (5168–5174) | 5055 (5051–5056) |
| night 1 | new | 13.8 (12.4–14.2) | 27.8 (23.7–27.8) | 2473 (2394–2501) | 230 (230–231) | 201 (182–202) | 3038 (3035–3042) | 3010 (3005–3014) |
| night 2 | new | 20.3 (19.3–21.3) | 31.5 (27.8–31.9) | 3162 (3078–3172) | 323 (309–324) | 217 (210–222) | 3216 (3215–3219) | 3159 (3154–3159) |

## Six shapes of 16 million triples

New over 0.3: the geometric mean of the ratios of medians, and the lowest and highest shape.

| | Base | Night |
| --- | --- | --- |
| Time | 0.49 (0.43–0.56) | 0.87 (0.80–1.11) |
| CPU | 0.58 (0.54–0.68) | 0.70 (0.55–0.91) |
| Written | 0.55 (0.40–0.64) | 0.64 (0.54–0.72) |
| Sent after the ingest | 0.58 (0.50–0.65) | 0.57 (0.42–0.64) |
| Disk at its fullest | 0.60 (0.57–0.68) | 0.61 (0.56–0.68) |
| Disk at rest | 0.61 (0.56–0.68) | 0.61 (0.56–0.68) |

### The base

| Shape | Build | Time, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 6.24 (6.05–6.27) | 51.2 (50.4–52.0) | 1710 (1703–1710) | 926 (923–929) | 1305 (1300–1305) | 1230 (1227–1231) |
| generated | new | 2.96 (2.90–2.98) | 29.1 (28.6–30.0) | 976 (976–977) | 547 (547–548) | 738 (738–739) | 694 (693–694) |
| taxa | 0.3 | 8.27 (7.33–8.33) | 76.2 (65.6–76.6) | 3998 (3955–4002) | 2072 (2042–2081) | 3538 (3511–3541) | 3315 (3302–3317) |
| taxa | new | 4.04 (3.89–4.09) | 42.1 (41.4–43.6) | 2572 (2571–2573) | 1214 (1213–1218) | 2397 (2385–2398) | 2248 (2248–2249) |
| cohort | 0.3 | 5.41 (5.37–5.74) | 45.7 (41.8–47.4) | 1781 (1780–1782) | 921 (921–922) | 1553 (1551–1554) | 1459 (1446–1460) |
| cohort | new | 2.32 (2.24–2.36) | 24.5 (22.9–24.5) | 1019 (1019–1021) | 522 (521–522) | 901 (901–901) | 850 (850–851) |
| xrefs | 0.3 | 5.98 (5.90–6.31) | 52.8 (51.1–58.9) | 3039 (2893–3128) | 1632 (1574–1656) | 2068 (2062–2072) | 1888 (1881–1911) |
| xrefs | new | 2.95 (2.91–3.08) | 30.2 (29.4–30.7) | 1612 (1611–1625) | 1023 (1019–1031) | 1246 (1243–1247) | 1134 (1132–1165) |
| signal | 0.3 | 6.04 (5.98–6.50) | 49.2 (48.0–55.4) | 1518 (1517–1526) | 785 (784–789) | 1123 (1123–1124) | 1063 (1063–1065) |
| signal | new | 3.19 (3.02–3.34) | 33.6 (31.1–36.2) | 960 (959–962) | 506 (505–509) | 714 (713–714) | 678 (678–678) |
| lineage | 0.3 | 8.25 (8.06–8.30) | 77.0 (70.2–77.6) | 3993 (3918–4030) | 2088 (2063–2097) | 2169 (2164–2169) | 1958 (1956–1960) |
| lineage | new | 4.65 (4.62–4.89) | 43.9 (43.3–46.8) | 1608 (1603–1608) | 1048 (1047–1050) | 1237 (1234–1237) | 1137 (1134–1137) |

### The night

| Shape | Build | Time, s | CPU, s | Written, MB | Sent after the ingest, MB | Disk at its fullest, MB | Disk at rest, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| generated | 0.3 | 0.46 (0.40–0.57) | 5.3 (4.6–6.0) | 48 (48–49) | 52.8 (52.5–54.9) | 1257 (1254–1257) | 1250 (1247–1250) |
| generated | new | 0.51 (0.49–0.56) | 4.1 (3.8–4.2) | 26 (26–26) | 22.3 (19.7–23.0) | 709 (708–709) | 705 (705–706) |
| taxa | 0.3 | 0.32 (0.30–0.33) | 2.6 (2.4–2.7) | 79 (75–80) | 41.5 (39.4–42.3) | 3393 (3375–3396) | 3362 (3346–3364) |
| taxa | new | 0.27 (0.25–0.28) | 2.1 (1.9–2.3) | 49 (48–49) | 25.0 (25.0–25.9) | 2296 (2296–2297) | 2279 (2278–2279) |
| cohort | 0.3 | 0.35 (0.33–0.35) | 3.0 (2.7–3.2) | 32 (32–32) | 25.8 (25.8–26.2) | 1481 (1478–1484) | 1473 (1470–1474) |
| cohort | new | 0.28 (0.27–0.29) | 2.0 (2.0–2.2) | 23 (23–23) | 16.5 (16.2–17.2) | 872 (868–873) | 863 (863–863) |
| xrefs | 0.3 | 0.35 (0.33–0.38) | 4.7 (4.5–5.5) | 55 (55–55) | 45.0 (45.0–47.4) | 1938 (1932–1940) | 1913 (1907–1916) |
| xrefs | new | 0.29 (0.28–0.29) | 2.6 (2.5–2.8) | 39 (39–39) | 26.2 (26.1–27.2) | 1171 (1169–1171) | 1149 (1147–1149) |
| signal | 0.3 | 0.32 (0.30–0.33) | 2.2 (2.2–2.5) | 25 (25–25) | 13.8 (13.8–13.9) | 1087 (1087–1089) | 1078 (1078–1080) |
| signal | new | 0.26 (0.24–0.28) | 2.0 (1.8–2.0) | 15 (14–15) | 8.7 (8.7–8.7) | 692 (692–692) | 687 (687–687) |
| lineage | 0.3 | 0.87 (0.83–0.92) | 10.7 (10.4–11.3) | 120 (119–120) | 93.4 (93.0–93.8) | 2015 (2013–2017) | 1989 (1986–1991) |
| lineage | new | 0.74 (0.71–0.76) | 6.0 (5.9–6.4) | 81 (81–81) | 54.0 (54.0–54.3) | 1175 (1172–1175) | 1156 (1153–1156) |

The night of generated was also slower in [the second measurement](second-measurement.md#what-got-slower). [A stall of 100 ms](bugs/last-checkpoint.md) was taken for the cause, and this build has its fix.
Yet the night takes 0.51 s, where it took 0.54 s then, so the stall does not seem to have been the whole cause.

## Updates

Six nodes of one worker shared six cores, and held 10 million triples. Clients began new updates for 5 s.

| Clients | | 0.3 | New |
| --- | --- | --- | --- |
| 1 | Adding, median, ms | 78.5 (67.5–79.9) | 44.1 (43.1–49.9) |
| 1 | Deleting, median, ms | 122.6 (109.4–123.2) | 64.5 (62.9–74.1) |
| 1 | Adding, slowest, ms | 88 (77–89) | 58 (54–60) |
| 1 | Deleting, slowest, ms | 134 (119–136) | 77 (73–84) |
| 1 | CPU an update, ms | 439 (413–460) | 237 (233–273) |
| 400 | Updates a second | 265 (256–286) | 525 (494–602) |
| 400 | Adding, p99, ms | 1996 (1915–2240) | 857 (777–914) |
| 400 | Deleting, p99, ms | 3259 (2911–3277) | 1063 (894–1077) |
| 400 | CPU an update, ms | 20.4 (19.0–21.4) | 10.0 (8.7–10.9) |

The 96 nodes shared the 32 cores, and held only a schema. With 0.3, ten updates took 12.7 s of CPU each, and a median of 451 ms to add and 607 ms to delete.
With the new build, sixteen took 6.6 s of CPU each, 236 ms to add and 426 ms to delete.

## For the next measurement

The two builds and the data take 5 minutes. One turn of the new build needs 130 s for the dense case, 160 s for the shapes, 45 s for the updates and 25 s for 96 nodes.
0.3 needs over 410, 200, 50 and 20 s. We had guessed 55 s for a dense night of 0.3, but its nodes stay busy for another 80 to 95 s after publication.

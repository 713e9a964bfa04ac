#!/usr/bin/env python3
"""reduce.py REQUESTS ECHOES OUT.npz: keeps a driver's figures for each span of 5 s, its slowest 1% of answers, and a sample of the rest.

A line of ECHOES has when a round of echoes was due, how late it left, and each node's time, all in µs.
"""

import os
import sys

import numpy as np

DUE, TOOK, ANSWERED, DUE_AT, LATE, SENT, READ, IN_CALLERS_SOCKET, NODE = range(9)
HEAD_AT, WRITTEN = 12, 17
SPAN = 5_000_000
SETTLING = int(os.environ.get("SETTLING_MS", "0")) * 1000  # Left out after each change of turn

rows = np.fromfile(sys.argv[1], dtype=np.int64, sep=" ").reshape(-1, 18)
echoes = np.loadtxt(sys.argv[2], dtype=np.int64, ndmin=2)
spans, kept = [], []
for span in np.unique(rows[:, DUE] // SPAN)[1:-1]:
    part = rows[(rows[:, DUE] // SPAN == span) & (rows[:, DUE] % SPAN >= SETTLING)]
    echo = echoes[(echoes[:, 0] // SPAN == span) & (echoes[:, 0] % SPAN >= SETTLING)][:, 2:]
    if not len(echo):
        continue
    p50, p99, p999 = np.percentile(part[:, TOOK], [50, 99, 99.9])
    raced = np.minimum(echo, np.roll(echo, 1, axis=1) + 3000)
    missed = len(part) - part[:, ANSWERED].sum()
    spans.append([span, len(part), missed, p50, p99, p999, *np.percentile(echo, [50, 99]), np.percentile(raced, 99)])
    # The quickest trips each way are taken to be equally long, which gives the clocks' difference.
    ahead = np.zeros(len(part), dtype=np.int64)
    for node in set(part[:, NODE].tolist()) - {-1}:
        to = part[part[:, NODE] == node]
        out = to[:, HEAD_AT] - to[:, DUE_AT] - to[:, SENT]
        back = to[:, DUE_AT] + to[:, READ] - to[:, HEAD_AT] - to[:, WRITTEN]
        ahead[part[:, NODE] == node] = (out.min() - back.min()) // 2
    slow = np.zeros(len(part), dtype=bool)
    slow[np.argsort(part[:, TOOK] * part[:, ANSWERED])[-len(part) // 100 :]] = True
    sampled = np.arange(len(part)) % 200 == 0
    kept.append(np.column_stack([part, ahead, slow, sampled])[slow | sampled])
np.savez_compressed(sys.argv[3], spans=np.array(spans), requests=np.concatenate(kept))

# The runs that performance.md plots. After changing them: go run ./bench/plot
- name: latency
  title: Added to one call at p99.9, over stock Go, in ms (drawn from 0.1 to 100)
  ticks: [0.1, 1, 10, 100]
  target: 2
  rows:
    - {label: nothing else, baseline: [0.32, 5.34, 0.15], now: [1.14, -0.56, 1.63, -2.49, -1.32, 0.15]}
    - {label: two CPU-bound goroutines, baseline: [-1.94, -0.37, -2.27], now: [4.16, -9.68, 0.40, -6.94, -5.16, -4.36]}
    - {label: an fsync for each call, baseline: [0.79, 0.99, -0.03], now: [0.08, 3.36, 1.96, -1.61, -2.57, -2.21]}
    - {label: recorders killed and frozen, baseline: [-0.96, -0.15, 0.03], now: [0.61, -0.74, -0.51, 0.05, 0.26, -0.42]}
    - {label: a live heap of 256 MB, baseline: [8.8, 10.8, 2.29], now: [0.75, 1.01, 4.26, -0.52, 2.55, 2.44]}
    - {label: all of those at once, baseline: [2.49, 9.19, 13.1], now: [-2.21, -1.00, -0.63, -2.68, -1.79]}
    - {label: a live heap of 1 GB, baseline: [4925, 90, 71], now: [-12.5, -0.52, 2.98, 4.45, 3.56, 4.46, 2.59, 9.97]}
- name: stalls
  title: The longest that a checkpoint stopped a service under load, in ms
  ticks: [0.1, 1, 10, 200]
  target: 2
  rows:
    - {label: a small heap, baseline: [1.11, 1.46, 1.06], now: [0.46, 0.29, 0.25, 0.25, 0.24, 0.20]}
    - {label: 256 MB, baseline: [31.1, 24.1, 22.7], now: [0.56, 0.74, 0.47, 0.66, 0.60, 0.64]}
    - {label: 1 GB, baseline: [106, 104, 93.4], now: [1.52, 1.52, 1.51]}
    - {label: "120 processes on 32 cores", now: [1.11, 1.26, 0.84]}
    - {label: "on 8 crowded ones", now: [8.3, 21.3, 35.5]}
- name: stored
  title: Stored for each message, in bytes, at 150 processes
  ticks: [10, 30, 100, 300, 1000]
  target: 139
  rows:
    - {label: log, baseline: [27.8, 27.7, 27.3], now: [27.8, 27.2, 26.7]}
    - {label: payloads, baseline: [84.4, 86.6, 84.9], now: [72.5, 73.8, 73.9]}
    - {label: checkpoints, baseline: [252, 248, 247], now: [35, 31.1, 30]}
    - {label: "all, in a window of 3 minutes", baseline: [364, 362, 359], now: [135, 132, 131]}
    - {label: "all, in one of 20", now: [136]}
    - {label: "the full fleet's, under faults", now: [147]}
- name: wait
  title: The engineer's wait, in seconds
  ticks: [0.01, 0.1, 1, 10, 200]
  rows:
    - {label: "cold history, 120 processes", baseline: [12, 54.8, 58.4], now: [61.9, 18.3, 12.3]}
    - {label: pull, baseline: [3.6, 3.94, 3.82], now: [3.28, 3.04, 3.02]}
    - {label: check, baseline: [1.85, 2.77, 1.3], now: [1.77, 1.09, 1.16]}
    - {label: "why, longest", baseline: [0.152, 0.513, 0.208], now: [0.141, 0.085, 0.056]}
    - {label: "state, the first in an epoch", baseline: [12.6, 49.7, 33.3], now: [26.5, 26.9, 22.8]}
    - {label: "state after that, longest", baseline: [64.3, 49.6, 29.2], now: [4.67, 5, 3.42]}
    - {label: "a step forward, longest", baseline: [0.0099, 0.0158, 0.0089], now: [0.0117, 0.0101, 0.0089]}
    - {label: "a step back, longest", baseline: [0.302, 0.647, 0.129], now: [0.076, 0.060, 0.027]}
    - {label: "rerun, followed for 10 s", baseline: [116, 118, 128], now: [22.6, 26.1, 24.7]}
    - {label: "replay, 240 processes", baseline: [31.6, 29.5, 34.9], now: [18.3, 18.7, 18.9]}

# The runs that performance.md plots. After changing them: go run ./bench/plot
- name: latency
  title: Added to one call at p99.9, over stock Go, in ms (0.1 or less is drawn at 0.1)
  ticks: [0.1, 1, 10, 100]
  target: 2
  rows:
    - {label: nothing else, baseline: [-0.05, 0.10, 0.12], now: [-0.40, -0.26, -0.22]}
    - {label: two CPU-bound goroutines, baseline: [0.68, 0.65, 0.56], now: [-0.07, -0.65, -0.30]}
    - {label: an fsync for each call, baseline: [0.44, -0.10, 0.28], now: [-0.09, -0.13, -0.02]}
    - {label: recorders killed and frozen, baseline: [-0.71, 0.20, 0.02], now: [0.70, -0.31, -0.15]}
    - {label: a live heap of 256 MB, baseline: [9.7, 3.7, 2.5], now: [0.20, 0.19, 0.61]}
    - {label: all of those at once, baseline: [3.5, 2.5, 6.0], now: [1.01, -0.40, 0.28]}
    - {label: a live heap of 1 GB, baseline: [71, 75, 55, 32, 35], now: [2.12, 0.68, 0.66, 1.05, 0.37, 0.45, 0.28]}
- name: stored
  title: Stored for each message, in bytes, at 150 processes
  ticks: [10, 30, 100, 300, 1000]
  target: 139
  rows:
    - {label: log, baseline: [27.0, 26.7, 25.7], now: [26.2, 25.5, 25.4]}
    - {label: payloads, baseline: [83, 85, 85], now: [75, 74, 74]}
    - {label: checkpoints, baseline: [245, 246, 243], now: [46, 45, 45]}
    - {label: "all, in a window of 3 minutes", baseline: [355, 357, 355], now: [146, 145, 144]}
    - {label: "all, in one of 20", now: [131]}
    - {label: "the full fleet's, with summaries", now: [147]}
- name: wait
  title: The engineer's wait, in seconds
  ticks: [0.01, 0.1, 1, 10, 100]
  rows:
    - {label: "cold history, 120 processes", baseline: [39, 54, 33], now: [35, 26, 30]}
    - {label: pull, baseline: [3.5, 3.4, 3.3], now: [3.0, 2.9, 3.1]}
    - {label: check, baseline: [1.5, 1.5, 1.3], now: [1.3, 1.1, 1.2]}
    - {label: "why, longest", baseline: [0.13, 0.17, 0.15], now: [0.07, 0.06, 0.06]}
    - {label: "state, the first in an epoch", baseline: [8.8, 18, 4.2], now: [27, 21, 25]}
    - {label: "state after that, longest", baseline: [36, 22, 28], now: [4.5, 4.2, 3.5]}
    - {label: "a step back, longest", baseline: [0.126, 0.067, 1.068], now: [0.021, 0.073, 0.040]}
    - {label: "rerun, followed for 10 s", baseline: [74.4, 72.4, 81.6], now: [17.5, 15.4, 15.1]}
    - {label: "replay, 480 processes", baseline: [59.5, 59.6, 51.7], now: [28.0, 24.5, 25.6]}

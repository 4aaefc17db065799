apiVersion: v2
name: reprise
description: Records a cluster's Go services, so that any sealed window of time replays exactly
# `make release` sets these two.
version: 0.9.0
appVersion: 0.9.0
kubeVersion: ">=1.30.0-0"

// Package kubernetes tests a release on a real cluster, which cluster.sh starts in namespaces of this machine.
// The test needs root, and the programs that .ci/run installs.
package kubernetes

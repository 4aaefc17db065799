// Package deploy checks the files in the folder of that name. It is a module of its own, so that
// Reprise does not depend on Kubernetes.
package deploy

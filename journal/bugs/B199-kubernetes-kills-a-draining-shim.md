# B199. Kubernetes kills a draining shim after 30 s

**Found** by an independent test of a0470668.

**Showed** with a call of 36 s, and signals in a kubelet's place. The dose left, and its order stayed in doubt.

**Cause** The manifests gave no grace period.

**Fix** A shim's pod has the 61 minutes of the systemd unit. A period made from `timing.call` would be stale once that was raised.

**Test** The test of the pods' zones in `internal/setup/layout/pods_test.go`.

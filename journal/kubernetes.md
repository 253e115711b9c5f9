# Kubernetes

## The problem

A first deployment took about 22 commands, and Restate's takes 2. Pods that were imitated with processes also showed a fault. With one zone down, a third pod was cleanly deleted, and its marker went with its `emptyDir`.
Three whole disks then served nothing until `vouch`.

`init --kubernetes` now writes plain manifests, and whatever writes the bundles writes them again. A chart was passed over: it would repeat the layout in templates, and still need `init` for the keys.

## A StatefulSet for each node

One StatefulSet of five would give each pod all five keys, need a shell to turn `pod-0` into `a1`, and leave the zones to the scheduler, though spares go by the zones in the file.
So each node is a host of its own, with its bundle as its Secret. Ports stay as `init` deals them, and the clients' Service goes by a port's name.

The price is that Kubernetes would roll all five at once. So they are `OnDelete`, and a person deletes one at a time.

## Where the marker is

It must outlive a pod, and must never be cloned or restored with the disk.

| option | why not, or why |
| --- | --- |
| `emptyDir` | It ends with the pod. |
| The data volume, or a second one | A snapshot of the namespace takes both. Put back within one boot, the marker vouches for the old disk. |
| An object in the API | It is written at every sync. |
| `hostPath` under `/run` | The folder is root's, so a container would have to run as root to give it away. |
| **`hostPath` of `/dev/shm`** | Anyone may write there, and it ends with the boot. The pod sees the host's other files there, as far as their modes allow. A `subPath` would hide those, but its mode is up to the kubelet, which we could not run. |

Any `hostPath` needs the `privileged` standard, which the manifests set on the namespace. An independent model found that they would do so to `kube-system` too (N2912), so `default` and `kube-…` are refused.

**A marker on the host is not enough.** With a network disk, the scheduler may put the next pod on any host of the zone, where it has no marker.
So each replica has an *anchor*, an idle pod that must be on the replica's host. The replica must in turn be beside a pod with a label that both have. With no anchor it matches only itself, and Kubernetes then lets it go anywhere.

- The anchor never goes first, so it can't hold a replica away from a local volume.
- A preference would lose to other scores. To name hosts in the manifests would end at the first replaced host.
- If both are deleted, or the host reboots, the replica is a suspect, as on any machine.

**What failed.** In the first test of a drain the replica stayed pending for the two minutes that the test waits. Its anchor had still been terminating when it was first tried, and, as we read it, the scheduler does not try a pod again when one that it has affinity to is deleted.
The anchor now has no grace period, and the test passes.

**Zones with no names** were our first idea: affinity would keep a zone's pods together, and apart from the others'. But Kubernetes counts only pods that match *all* of a pod's required terms, so that can't be had beside the anchor. We did not try it. `--zones` names them.

## Founding

A Job among the manifests would found the cell again whenever they are applied to an empty cluster, which is [N270](bugs/N270-blank-cell-is-founded-again.md). A note in the cluster that it has run is lost with the cluster.
An hour's limit would leave that hour. So the charters stay in the deployment's folder. `found --kubernetes` spends them, and then prints a Job, which is deleted an hour after it ends.
If that output is lost, so is the right. Nothing has served by then, so the cost is another `init`. Plain `found` works too, wherever the Services' names resolve.

## Renewal

The CronJob alone has the authority's key. It makes the keys in memory, and sends one `PATCH` for each Secret with `net/http`.

If it replaced the entry that the manifests have, the next `kubectl apply` would put back the first certificate, perhaps an expired one. So it writes a second entry, and a node uses the later of its two files that is good.
That also lets a key from the operator's folder win, as after a theft or a new authority.

A running pod sees only the paths that its volume listed when it started. So the renewed key and `revoked.json` are listed before they exist, and the volume is `optional`.

## The budget

A spare is ready only while it holds a name. So `minAvailable: 4`, over a cell's replicas and spares together, counts the names that serve, whichever machines have them.

## A system on loopback

That model also asked for `--outside` on loopback to be refused, since in a pod that is the pod itself (N2913). It only gets a warning: a tunnel in a sidecar is reached just so, and otherwise no call arrives anywhere.

## The tests

`TestTheCommandsOfTheManifestsFoundACellOnceAndOutliveAZoneAndAPod` needs no Kubernetes, and takes about 20 s. `TestOnAControlPlane` runs etcd, the API server, the scheduler and the controller manager, with two hosts in each zone, and plays their kubelets.
It taints a3's host before it deletes that pod, so that only the anchor brings it back. It took 192 s on a busy machine, so it runs only as `.ci/run kubernetes`.
In both, each pod is a process of user 65532 in an empty root, with its Secret as read-only symbolic links.

The real API server found one fault: after a plain `kubectl apply`, one with `--server-side` was refused, since a claim's template left out its defaults.
An independent model found another (N2914): a plain apply copies each object into an annotation of at most 256 KiB, which `placement.json` can fill with two cells. So the page always says `--server-side`.

package kubernetes

import (
	"cmp"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

const (
	renewal = "renewal"
	backup  = "backup"
)

// renewalObjects renew every certificate each day. That pod alone has the authority's key, and may change only the nodes' Secrets.
func (c *Cluster) renewalObjects(files Files) []object {
	name := c.nameOf(renewal)
	var secrets []string
	for _, node := range c.Deployment.Nodes("") {
		secrets = append(secrets, c.nameOf(node.Name))
	}
	p := c.newPod(c.labels("chore", renewal), "10m", "64Mi", "pod", "renew", c.folder())
	p.mount("folder", c.folder(), folderVolume(name, slices.Collect(maps.Keys(files))...))
	p.spec["serviceAccountName"], p.spec["automountServiceAccountToken"] = name, true
	job := jobSpec(p)
	job["activeDeadlineSeconds"] = 3600 // One that hangs would keep the next from starting.
	const rbac = "rbac.authorization.k8s.io"
	return []object{
		c.object("v1", "ServiceAccount", name, nil),
		c.object(rbac+"/v1", "Role", name, object{"rules": []object{{
			"apiGroups": []string{""}, "resources": []string{"secrets"}, "resourceNames": secrets, "verbs": []string{"patch"},
		}}}),
		c.object(rbac+"/v1", "RoleBinding", name, object{
			"roleRef":  object{"apiGroup": rbac, "kind": "Role", "name": name},
			"subjects": []object{{"kind": "ServiceAccount", "name": name, "namespace": c.Namespace}},
		}),
		c.object("batch/v1", "CronJob", name, object{"spec": object{"schedule": "17 3 * * *", "concurrencyPolicy": "Forbid", "jobTemplate": object{"spec": job}}}),
	}
}

// RenewalOf returns where a node's renewed key goes. No manifest has that entry, so to apply an old one takes no renewal back.
func (c *Cluster) RenewalOf(node string) (secret, entry string) {
	return c.nameOf(node), keyOf(keys.RenewedFile("", node))
}

func (c *Cluster) backupURL() string { return cmp.Or(c.BackupTo, "file://"+c.DataDir()+"/backups") }

// backupObject backs up each minute. With a store it needs no volume, and so no zone. Its two forms
// have names of their own, since a StatefulSet can't gain or lose a volume.
func (c *Cluster) backupObject(files Files) object {
	name, gib := c.nameOf(backup), 0
	if c.BackupTo == "" {
		name, gib = name+"-to-volume", c.VolumeGiB
	}
	p := c.newPod(c.labels("chore", name), "100m", "256Mi", "backup", c.folder(), "--to", c.backupURL(), "--every", "1m")
	p.mount("folder", c.folder(), folderVolume(c.nameOf(backup), append(slices.Collect(maps.Keys(files)), keys.RevokedFile(""))...))
	c.reachStore(p)
	return c.statefulSet(name, p, gib)
}

// reachStore gives a pod the variables in a Secret that the operator makes.
func (c *Cluster) reachStore(p *pod) {
	if c.BackupTo != "" {
		p.container["envFrom"] = []object{{"secretRef": object{"name": c.nameOf("store")}}}
	}
}

// FoundingJobs returns a manifest that founds those cells once they have started. It stands for their
// charters, so it is never among the manifests that are kept and applied again.
func (c *Cluster) FoundingJobs(cells []config.Cell) ([]byte, error) {
	var jobs []object
	for _, cell := range cells {
		p := c.newPod(c.labels("chore", "found"), "10m", "64Mi", "pod", "found", c.folder(), cell.Name, "--patience", "24h")
		p.mount("folder", c.folder(), folderVolume(c.nameOf(backup), config.File(c.Deployment.App, ""), keys.CAFile(""), keys.RevokedFile(""), access.TokenFile("")))
		job := jobSpec(p)
		job["ttlSecondsAfterFinished"] = 3600 // So that no later copy of the cluster has it.
		jobs = append(jobs, c.object("batch/v1", "Job", c.nameOf("found-"+cell.Name), object{"spec": job}))
	}
	return encode(jobs)
}

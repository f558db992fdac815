package main

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/front/listener"
)

// reload is reloadAlone for all of the node's processes. An older one waits for the newest, whose reload may fail.
func (n *node) reload() ([]string, error) {
	if n.follows() {
		return nil, nil
	}
	needRestart, err := n.reloadAlone(insist)
	if len(needRestart) > 0 {
		n.log.Warn("these changes need a restart", "settings", needRestart)
	}
	if err == nil {
		n.lead(false)
	}
	return needRestart, err
}

// objection takes an upstream's reason against a reload, and reports whether to go on with what can be applied.
type objection func(*upstream, error) (goOn bool)

func insist(*upstream, error) bool { return false }

// reloadAlone reads the settings and the files that they name again. It returns the
// names of the changed settings that need a restart.
func (n *node) reloadAlone(hear objection) ([]string, error) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	needRestart, err := n.applyChanges(hear)
	if err != nil {
		n.reloadOK.Set(0)
		n.log.Error("reload failed; the settings are unchanged", "error", err)
		return nil, err
	}
	n.reloadOK.Set(1)
	n.reloaded = time.Now()
	n.log.Info("reloaded")
	return needRestart, nil
}

func (n *node) applyChanges(hear objection) (needRestart []string, err error) {
	next, err := n.reread()
	if err != nil {
		return nil, err
	}
	cfg, needRestart := n.cfg.Load().Updated(next)
	// Of the steps that can fail, only the last changes anything.
	var changes []func()
	for i, one := range cfg.Upstreams() {
		apply, err := n.upstreams[i].prepareReload(one, one.RoutesLike(next) || n.hasFollowed(next, one.Name))
		if err != nil && !hear(n.upstreams[i], err) {
			return nil, one.Blame(err)
		}
		changes = append(changes, apply)
	}
	fit, err := listener.ClientsThatFit(cfg.MostBackends())
	if err != nil {
		return nil, err
	}
	if err := n.gate.Reload(cfg.Auth); err != nil {
		return nil, err
	}
	for _, apply := range changes {
		apply()
	}
	n.server.Reload(cfg.Server, fit)
	n.admin.Reload(adminConfigs(cfg))
	n.logLevel.Set(cfg.Log.Level)
	n.cfg.Store(cfg)
	return needRestart, nil
}

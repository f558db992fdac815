package main

import "github.com/pgcarpool/pgcarpool/internal/front/listener"

// reload reads the settings and the files that they name again. It returns the
// names of the changed settings that need a restart.
func (n *node) reload() ([]string, error) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	needRestart, err := n.applyChanges()
	if err != nil {
		n.reloadOK.Set(0)
		n.log.Error("reload failed; the settings are unchanged", "error", err)
		return nil, err
	}
	n.reloadOK.Set(1)
	if len(needRestart) > 0 {
		n.log.Warn("these changes need a restart", "settings", needRestart)
	}
	n.log.Info("reloaded")
	return needRestart, nil
}

func (n *node) applyChanges() (needRestart []string, err error) {
	next, err := n.reread()
	if err != nil {
		return nil, err
	}
	cfg, needRestart := n.cfg.Load().Updated(next)
	// Only these four can fail, and only the last changes anything.
	if err := n.pool.Vet(cfg.Pool); err != nil {
		return nil, err
	}
	fit, err := listener.ClientsThatFit(cfg.Pool.MostBackends())
	if err != nil {
		return nil, err
	}
	applyUpstream, err := n.upstream.Reread()
	if err != nil {
		return nil, err
	}
	if err := n.gate.Reload(cfg.Auth); err != nil {
		return nil, err
	}
	applyUpstream()
	n.server.Reload(cfg.Server, fit)
	n.pool.Reload(cfg.Pool)
	n.sessions.Reload(cfg.Session)
	n.admin.Reload(cfg.Admin)
	n.logLevel.Set(cfg.Log.Level)
	n.cfg.Store(cfg)
	return needRestart, nil
}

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
	needRestart, err := n.reloadAlone(nil)
	if len(needRestart) > 0 {
		n.log.Warn("these changes need a restart", "settings", needRestart)
	}
	if err == nil {
		n.lead(false)
	}
	return needRestart, err
}

// leaders are the settings that an older process is to take as far as it can.
type leaders struct {
	text   []byte                 // see reader
	object func(*upstream, error) // takes an upstream's reason against them
}

// reloadAlone reads the settings and the files that they name again. It returns the
// names of the changed settings that need a restart.
func (n *node) reloadAlone(led *leaders) ([]string, error) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	needRestart, err := n.applyChanges(led)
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

func (n *node) applyChanges(led *leaders) (needRestart []string, err error) {
	var text []byte
	if led != nil {
		text = led.text
	}
	next, err := n.reread(text)
	if err != nil {
		return nil, err
	}
	cfg, needRestart := n.cfg.Load().Updated(next)
	// Of the steps that can fail, only the last changes anything.
	var changes []func()
	for i, one := range cfg.Upstreams() {
		apply, err := n.upstreams[i].prepareReload(one, one.RoutesLike(next) || n.hasFollowed(next, one.Name), led != nil)
		if err != nil && led == nil {
			return nil, one.Blame(err)
		} else if err != nil {
			led.object(n.upstreams[i], err)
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
	n.text.Store(new(next.Text()))
	return needRestart, nil
}

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/lab/proxy"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

const (
	// httpSockets is what init gives a stand-in that speaks HTTP.
	httpSockets = 512
	// shimDescriptors is the kernel's default limit. Without it, whether a leak of sockets
	// stops a shim would depend on the machine.
	shimDescriptors = 4096
	// idleTimeout is the default of Apache and of Node.js.
	idleTimeout = 5 * time.Second
	// A call is lost if it crosses the close of its socket. Over this distance each way, that
	// takes seconds to happen where on loopback it takes minutes.
	distance = 50 * time.Millisecond
)

// A front stands between one system's stand-in and its shim.
type front struct {
	system string
	// open returns the address that the shim is to dial in place of the stand-in's. If it is nil,
	// the stand-ins only get a configuration of their own.
	open func(r *run, standin string) (address string, err error)
}

var toSystem = proxy.Route{From: "shim", To: "system"}

func overHTTP(system string, settle bool) []setting {
	return []setting{
		{system, "protocol", strconv.Quote(config.ProtocolHTTP) + "\nsockets = " + strconv.Itoa(httpSockets)},
		{system, "ordered", "false"},
		{system, "settle", strconv.FormatBool(settle)},
	}
}

// behindFront is a copy of the deployment's folder, in which the stand-in keeps its address.
func behindFront(dir string) string { return filepath.Join(dir, "behind-front") }

func (r *run) openFront() error {
	dir, copied := r.deployment.Dir, behindFront(r.deployment.Dir)
	text, err := os.ReadFile(r.deployment.File())
	err = errors.Join(err,
		os.Mkdir(copied, 0o700),
		os.WriteFile(config.File(pharmacy.Definition, copied), text, 0o600),
		os.Symlink(filepath.Join(dir, "data"), filepath.Join(copied, "data")))
	if err != nil || r.front.open == nil {
		return err
	}
	system, err := r.deployment.System(r.front.system)
	if err != nil {
		return err
	}
	address, err := r.front.open(r, system.Address)
	if err != nil {
		return err
	}
	return edit(dir, setting{system.Name, "address", strconv.Quote(address)})
}

func (r *run) openProxy(target string, replies proxy.Framing) (string, error) {
	r.proxy = proxy.New()
	r.closers = append(r.closers, r.proxy.Close)
	return r.proxy.Open(toSystem, target, replies)
}

func (r *run) lossyLink(standin string) (string, error) {
	return r.openProxy(standin, proxy.Framings[config.ProtocolLines])
}

func (r *run) loseReplies(ctx context.Context, _ []config.Node) error {
	defer r.proxy.LoseReplies(toSystem.To, func() bool { return true })()
	<-ctx.Done()
	return nil
}

func (r *run) gateway(standin string) (string, error) { return r.openGateway(standin, 0) }

// impatientGateway is far from the shim, and closes idle sockets without saying that it will.
func (r *run) impatientGateway(standin string) (string, error) {
	address, err := r.openGateway(standin, idleTimeout)
	if err == nil {
		address, err = r.openProxy(address, nil)
		r.proxy.Delay([]proxy.Route{toSystem, toSystem.Back()}, distance)
	}
	return address, err
}

// openGateway closes a socket that has been idle for that long, unless that is 0.
func (r *run) openGateway(standin string, idle time.Duration) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: standin})
	// Its own sockets are retired early, so that it loses no call itself.
	forward.Transport = &http.Transport{MaxIdleConnsPerHost: httpSockets, IdleConnTimeout: time.Second}
	forward.ErrorLog = log.New(io.Discard, "", 0) // It says 502 as well.
	server := &http.Server{IdleTimeout: idle, ReadHeaderTimeout: idle, Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if r.badGateway.Load() {
			http.Error(w, "bad gateway", http.StatusBadGateway)
			return
		}
		forward.ServeHTTP(w, request)
	})}
	go server.Serve(listener)
	r.closers = append(r.closers, func() { server.Close() })
	return listener.Addr().String(), nil
}

func (r *run) say502(ctx context.Context, _ []config.Node) error {
	r.badGateway.Store(true)
	defer r.badGateway.Store(false)
	<-ctx.Done()
	// Only Linux lists them there.
	if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", r.cluster.PID("shim-"+r.front.system))); err == nil {
		r.figures = append(r.figures, figure("shim's descriptors", len(open)))
	}
	return nil
}

package once

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
)

// Route adds a route to the JSON door. The pattern is a method and a path, as for
// [http.ServeMux]. The library checks the token first. It then sends what answer returns as
// JSON, with status 200 unless it is [Accepted], or its error as the JSON door's own routes would. An answer that JSON
// would change is not sent: the client gets 503, and the replica logs an error.
//
// Name the query's parameters that answer reads. A request with any other, or with one of them
// twice or empty, gets 400. Only a cursor named "after" may be empty.
//
// Name the path's wildcards with the application's [Words], such as {tenant}, {subject}
// and {task_id}, and the trail will say what a refused request was about. A [Docket]'s
// key is the wildcard that follows its name, as in /mandates/{mandate}.
//
// Route, OpenHTTP and OpenTCP may be called only from [App.Doors].
func (s *Server[R]) Route(pattern string, answer func(r *http.Request, grant Grant) (any, error), parameters ...string) {
	method, path, _ := strings.Cut(pattern, " ")
	if !strings.HasPrefix(path, "/") {
		panic("once: the route " + pattern + " is not a method and a path")
	}
	s.host.Routes = append(s.host.Routes, host.Route{Method: method, Path: path, Parameters: parameters, Answer: answer})
}

// HTTPDoor is a door with formats and errors of its own. It shares the JSON door's port.
type HTTPDoor struct {
	// Name is the door's in the trail and in the metrics.
	Name string
	// Prefix begins the path of each of its routes, and ends with a slash.
	Prefix string
	// Routes has the handlers by their [http.ServeMux] patterns. The library checks the
	// bearer token before it calls one.
	Routes map[string]Handler
	// Public has the routes that need no token.
	Public map[string]http.HandlerFunc
	// Refuse answers with an error: a handler's, the token's, or [ErrNoRoute].
	Refuse func(w http.ResponseWriter, r *http.Request, err error)
	// About tells the trail what a refused request concerned. It may be nil if the paths
	// name their wildcards as [Server.Route] says.
	About func(r *http.Request) About
}

// Handler serves a client who has shown a valid token. It writes only a success.
type Handler func(w http.ResponseWriter, r *http.Request, grant Grant) error

// OpenHTTP adds a door.
func (s *Server[R]) OpenHTTP(door HTTPDoor) {
	mustBeName(door.Name)
	if strings.Trim(door.Prefix, "/") == "" || door.Prefix[0] != '/' || !strings.HasSuffix(door.Prefix, "/") || door.Refuse == nil {
		panic("once: the door " + door.Name + " needs Refuse, and a Prefix that is a name between two slashes")
	}
	guard := s.host.Guard(door.Name)
	if door.About != nil {
		guard.About = func(r *http.Request) (tenant, subject, id string) {
			about := door.About(r)
			return about.Tenant, about.Subject, about.ID
		}
	}
	guarded := func(handle Handler) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if err := guard.Serve(w, r, httpdoor.Handler(handle)); err != nil {
				door.Refuse(w, r, err)
			}
		}
	}
	mux := http.NewServeMux()
	for pattern, handle := range door.Routes {
		mux.Handle(pattern, guarded(handle))
	}
	for pattern, handle := range door.Public {
		mux.Handle(pattern, handle)
	}
	noRoute := guarded(func(http.ResponseWriter, *http.Request, Grant) error { return ErrNoRoute })
	mux.Handle("/", noRoute)
	s.host.HTTP = append(s.host.HTTP, host.HTTPDoor{Name: door.Name, Prefix: door.Prefix, Handler: httpdoor.CleanPaths(mux, noRoute)})
}

// MaxBodyBytes is the most that [Server.ReadBody] takes.
const MaxBodyBytes = httpdoor.MaxBodyBytes

// ReadBody returns a request's body, unzipped and of at most 64 KiB, and counts its memory against the
// client. Its errors are [ErrTooLarge], [ErrCutShort], [ErrEncoding], [ErrOverloaded] and [ErrUnavailable].
func (s *Server[R]) ReadBody(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	body, err := httpdoor.ReadBody(w, r, httpdoor.MaxBodyBytes)
	return body, s.host.Service.Worded(err)
}

// Hold counts memory that a door keeps for a request against the client of ctx, until release is called.
// It returns [ErrOverloaded] if that client holds too much already.
func Hold(ctx context.Context, bytes int) (release func(), err error) {
	return httpdoor.Hold(ctx, bytes)
}

// Prepay is for a door that is about to spend unusual processor time on one message. It waits
// until the client of ctx has had its turn for that much, so that a flood of those is read slowly.
// keptBytes is the memory that the message takes meanwhile, which counts against the client.
// It returns [ErrUnavailable] if the connection ends first, and the door must then drop the message.
func Prepay(ctx context.Context, work time.Duration, keptBytes int) error {
	if !gate.From(ctx).Prepay(work, keptBytes) {
		return ErrUnavailable
	}
	return nil
}

// Hasty is for a door whose sender can send nothing else while it waits. Under the context that it returns, [Server.Submit]
// stops waiting once its task can't fail and needs a system that is away, and whose calls may be deferred.
func Hasty(ctx context.Context) context.Context { return service.Hasty(ctx) }

// PreferredWait returns the wait that the header Prefer asks for, or [DefaultWait].
func PreferredWait(r *http.Request) time.Duration { return httpdoor.PreferredWait(r) }

// Respond sends an answer that no cache may keep, and a newline. With status 429 or 503 it
// also says when to try again.
func Respond(w http.ResponseWriter, status int, contentType string, body []byte) {
	httpdoor.Write(w, status, contentType, body)
}

// TCPDoor is a door that speaks a protocol of its own, over TLS with the replica's certificate.
type TCPDoor struct {
	// Name is the door's in the trail and in the metrics.
	Name string
	// Port is the name of one of the ports in [App.Config]. At a replica whose
	// configuration gives that port no address, the door stays shut.
	Port   string
	Limits Limits
	// Attend serves one connection, which is closed when it returns. ctx ends with the
	// connection. Pass it to the Server's methods, so that they count against this client.
	Attend func(ctx context.Context, conn Conn)
}

// Limits bound what a port's connections may hold, so that no flood can keep an honest
// client out. A connection is a stranger until it has authenticated, and then a member.
// When a budget is spent, a connection that is already there is closed. All are required.
type Limits struct {
	// Strangers is how many there may be, and StrangerBytes what they may hold between them.
	Strangers, StrangerBytes int
	// Grace is how long a stranger is safe from being closed for a newcomer.
	Grace time.Duration
	// Patience is how long a stranger may stay without finishing a request.
	Patience time.Duration
	// MemberBytes is what members may hold between them.
	MemberBytes int
}

// Conn is a connection to a [TCPDoor].
type Conn interface {
	net.Conn
	// Authenticate checks a token or, if that is empty, the client's certificate. Call it
	// for every message, so that a revocation takes effect at once. After an error the
	// grant allows nothing, but is still good for [Server.NoteRefusal].
	Authenticate(token string) (Grant, error)
	// Digested says that all that has been read is dropped, or is counted by a Hold.
	// Call it after each message, or the connection will seem to hoard memory. A message for which no
	// [Server.Submit] succeeds before the next counts as waste, and a flood of those is read slowly.
	Digested()
	// Hold counts memory that is kept on the client's behalf, until Release.
	Hold(bytes int)
	Release(bytes int)
}

// OpenTCP adds a door.
func (s *Server[R]) OpenTCP(door TCPDoor) {
	mustBeName(door.Name)
	if l := door.Limits; door.Attend == nil || min(l.Strangers, l.StrangerBytes, l.MemberBytes) <= 0 || min(l.Grace, l.Patience) <= 0 {
		panic("once: the door " + door.Name + " needs Attend, and all of its Limits")
	}
	if !slices.ContainsFunc(s.rules.Config.Ports, func(port Port) bool { return port.Key == door.Port }) {
		panic("once: the port of the door " + door.Name + " is not in App.Config")
	}
	s.host.TCPDoors = append(s.host.TCPDoors, host.TCPDoor{
		Name: door.Name, Address: s.host.Member.Ports[door.Port], Limits: gate.Limits(door.Limits),
		Attend: func(ctx context.Context, conn *host.Conn) { door.Attend(ctx, conn) },
	})
}

//go:build cgo

package inforce

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// After this much silence the agent counts as frozen, or without a lease.
	agentSilence = time.Second
	// The agent itself gives up on a hold after 4 s.
	agentTimeout = 5 * time.Second
	// A confirmation that no agent has heard is sent again after this long.
	confirmAgainAfter = 250 * time.Millisecond

	idsAtOnce   = 1000
	takenAtOnce = 32
)

// agents has the one *agent of each socket.
var agents sync.Map

// agent keeps holds at the local agent, over its Unix socket. All of a process's holds share one
// stream, on which the agent sends revocations and heartbeats. If it ends or falls silent, every hold
// is revoked. Each request has its own connection, so none waits for another.
type agent struct {
	path      string
	transport *http.Transport
	taking    chan struct{}
	opening   sync.Mutex

	lock         sync.Mutex
	stream       string
	lastTag      uint64
	holds        map[uint64]*Hold
	ended        []string
	isConfirming bool
}

type holdEvent struct {
	Event, Stream, Hold, Reason string
	Tag                         uint64
}

// agentOf is nil for a handle that has no local cache.
func agentOf(cache string) keeper {
	if cache == "" {
		return nil
	}
	if absolute, err := filepath.Abs(cache); err == nil {
		cache = absolute
	}
	path := cache + ".sock"
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", path)
	}
	found, _ := agents.LoadOrStore(path, &agent{
		path:      path,
		transport: &http.Transport{DialContext: dial, DisableKeepAlives: true, DisableCompression: true},
		taking:    make(chan struct{}, takenAtOnce),
		holds:     map[uint64]*Hold{},
	})
	return found.(*agent)
}

func (a *agent) keep(hold *Hold, request map[string]any) error {
	err := a.take(hold, request)
	if err == nil || errors.As(err, new(*Error)) {
		return err
	}
	const why = "the agent is down or starting, or this server may not have holds"
	return &Error{Kind: ErrNotCurrent, Reason: "no_agent", Message: fmt.Sprintf("%s: %v: %s", a.path, err, why)}
}

func (a *agent) take(hold *Hold, request map[string]any) error {
	ctx, cancel := context.WithTimeout(context.Background(), agentTimeout)
	defer cancel()
	a.taking <- struct{}{}
	defer func() { <-a.taking }()
	stream, err := a.file(ctx, hold)
	if err != nil {
		return err
	}
	request["stream"], request["tag"] = stream, hold.tag
	body, err := encode(request)
	if err != nil {
		return err
	}
	reply, err := a.send(ctx, http.MethodPost, "/v1/holds", body)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	var event holdEvent
	if err := json.NewDecoder(reply.Body).Decode(&event); err != nil {
		return err
	}
	if event.Event != "held" {
		return denied()
	}
	a.lock.Lock()
	defer a.lock.Unlock()
	hold.id = event.Hold
	return nil
}

// file gives the hold its tag before it is asked for, since a revocation can overtake the reply. It
// returns the stream, which it opens if there is none.
func (a *agent) file(ctx context.Context, hold *Hold) (string, error) {
	a.opening.Lock()
	defer a.opening.Unlock()
	a.lock.Lock()
	a.lastTag++
	hold.tag = a.lastTag
	a.holds[hold.tag] = hold
	stream := a.stream
	a.lock.Unlock()
	if stream != "" {
		return stream, nil
	}
	return a.open(ctx)
}

func (a *agent) open(ctx context.Context) (string, error) {
	lasting, hangUp := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, hangUp)()
	reply, err := a.send(lasting, http.MethodPost, "/v1/holds/streams", "")
	if err != nil {
		return "", err
	}
	events := json.NewDecoder(reply.Body)
	var opened holdEvent
	if err := events.Decode(&opened); err != nil {
		reply.Body.Close()
		return "", err
	}
	a.lock.Lock()
	defer a.lock.Unlock()
	a.stream = opened.Stream
	var silence *time.Timer
	silence = time.AfterFunc(agentSilence, func() {
		a.lock.Lock()
		defer a.lock.Unlock()
		// To hang up would tell the agent that the open sessions have ended.
		if a.stream != opened.Stream || len(a.holds) == 0 {
			hangUp()
			return
		}
		a.revokeAll()
		silence.Reset(agentSilence)
	})
	go func() {
		defer reply.Body.Close()
		a.listen(events, silence)
	}()
	return opened.Stream, nil
}

func (a *agent) listen(events *json.Decoder, silence *time.Timer) {
	defer silence.Stop()
	for event := (holdEvent{}); events.Decode(&event) == nil; event = (holdEvent{}) {
		silence.Reset(agentSilence)
		if event.Event == "revoked" {
			a.revoke(event)
		}
	}
	a.lock.Lock()
	defer a.lock.Unlock()
	a.stream = ""
	a.revokeAll()
	clear(a.holds)
}

// revokeAll needs the lock.
func (a *agent) revokeAll() {
	for _, hold := range a.holds {
		hold.revoke("not_current")
	}
}

func (a *agent) revoke(event holdEvent) {
	a.lock.Lock()
	defer a.lock.Unlock()
	if hold := a.holds[event.Tag]; hold != nil {
		hold.id = event.Hold
		hold.revoke(event.Reason)
	} else {
		a.confirm(event.Hold)
	}
}

func (a *agent) end(hold *Hold) {
	a.lock.Lock()
	defer a.lock.Unlock()
	delete(a.holds, hold.tag)
	if hold.id != "" {
		a.confirm(hold.id)
	}
	hold.id = ""
}

// confirm needs the lock.
func (a *agent) confirm(id string) {
	a.ended = append(a.ended, id)
	if !a.isConfirming {
		a.isConfirming = true
		go a.sendEnded()
	}
}

func (a *agent) sendEnded() {
	for {
		a.lock.Lock()
		ended := a.ended
		a.ended, a.isConfirming = nil, len(ended) > 0
		a.lock.Unlock()
		if len(ended) == 0 {
			return
		}
		for ids := range slices.Chunk(ended, idsAtOnce) {
			// Their sessions count as open until an agent has heard, or this process has exited.
			for !a.isHeard(ids) {
				time.Sleep(confirmAgainAfter)
			}
		}
	}
}

// isHeard confirms these holds, and says whether that needs no further try.
func (a *agent) isHeard(ids []string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), agentTimeout)
	defer cancel()
	reply, err := a.send(ctx, http.MethodDelete, "/v1/holds/"+strings.Join(ids, ","), "")
	if err == nil {
		reply.Body.Close()
		return true
	}
	var refusal *Error
	return errors.As(err, &refusal) && refusal.Kind != ErrNotCurrent
}

func (a *agent) send(ctx context.Context, method, route, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+route, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	reply, err := a.transport.RoundTrip(request)
	if err != nil || reply.StatusCode < 300 {
		return reply, err
	}
	defer reply.Body.Close()
	var problem struct{ Type, Detail string }
	if err := json.NewDecoder(reply.Body).Decode(&problem); err != nil {
		return nil, err
	}
	kind := ErrUnanswerable
	switch reply.StatusCode {
	case 408, 410, 429, 503:
		kind = ErrNotCurrent
	case 400, 403, 413:
		kind = ErrBadArgument
	}
	return nil, &Error{Kind: kind, Reason: problem.Type, Message: problem.Detail}
}

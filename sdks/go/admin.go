//go:build cgo

package inforce

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	chance "math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
	// nodes adds as much again, so that a huge batch gets through in the end. No attempt gets less,
	// because an attempt that times out leaves the write's outcome unknown.
	attemptTimeout = 3 * time.Second
	maxBackoff     = 250 * time.Millisecond

	// A small write that has no reply after this long probes its node. If that node is silent and the
	// next is not, the write moves on at once. A slow fleet answers probes, and so gets nothing twice.
	probeAfter     = 100 * time.Millisecond
	probeTimeout   = 150 * time.Millisecond
	maxHedgedBytes = 64 << 10
)

var (
	retryable  = []string{"no_reply", "too_slow", "overloaded", "unavailable"}
	tokenShape = regexp.MustCompile(`^\s*[!-~]+\s*$`)
)

// AdminConfig says how to reach a cluster.
type AdminConfig struct {
	// URLs are the nodes: https, except on loopback.
	URLs  []string
	Token string
	// Timeout is how long a write is retried. Zero means 30 s.
	Timeout time.Duration
	// TLS may name other authorities than the system's.
	TLS *tls.Config
}

// Admin fails over between nodes, and retries under one idempotency key. Thread-safe.
type Admin struct {
	nodes     []string
	bearer    string
	timeout   time.Duration
	transport *http.Transport
	preferred atomic.Int64
	// deliver takes a request to the nodes, or to a fake.
	deliver func(context.Context, []byte) (Receipt, *Error)
}

// Request holds changes that apply in order, all at one position or not at all.
type Request struct {
	// ID is the idempotency key, random if empty. A repeat within 1 hour returns the first
	// position and applies nothing.
	ID string
	// Reason is kept in the audit trail.
	Reason string
	// Refuse names the mistakes for which the whole write fails.
	Refuse []Safeguard
	// DryRun gives the same receipt or error, applies nothing and uses up no ID.
	DryRun  bool
	Changes []Change
}

// Safeguard is a likely mistake. A write that is refused for one has it as its [Error.Reason].
type Safeguard string

const (
	// UnknownSubject is locking out a name that nothing mentions.
	UnknownSubject Safeguard = "unknown_subject"
	// LiftsLockout is lifting a lock-out as a side effect.
	LiftsLockout Safeguard = "lifts_lockout"
)

// NewAdmin checks the settings. It connects only when it first writes.
func NewAdmin(config AdminConfig) (*Admin, error) {
	admin := &Admin{
		bearer:    "Bearer " + strings.TrimSpace(config.Token),
		timeout:   cmp.Or(config.Timeout, 30*time.Second),
		transport: &http.Transport{TLSClientConfig: config.TLS, IdleConnTimeout: 5 * time.Second},
	}
	admin.deliver = admin.retry
	for _, text := range config.URLs {
		node, err := url.Parse(text)
		if err != nil || !isSecure(node) {
			return nil, badConfig(text + " must be an https URL, or http on loopback")
		}
		admin.nodes = append(admin.nodes, node.Scheme+"://"+node.Host)
	}
	if len(admin.nodes) == 0 {
		return nil, badConfig("give the URL of at least one node")
	}
	if !tokenShape.MatchString(config.Token) {
		return nil, badConfig("that is not a token")
	}
	return admin, nil
}

// Write returns once the changes are in force everywhere. Its error is [ErrNotApplied] or [ErrUnknown].
func (a *Admin) Write(ctx context.Context, request Request) (Receipt, error) {
	id := cmp.Or(request.ID, rand.Text())
	body, err := json.Marshal(struct {
		ID      exact       `json:"id"`
		Reason  string      `json:"reason,omitempty"`
		Refuse  []Safeguard `json:"refuse,omitempty"`
		DryRun  bool        `json:"dry_run,omitempty"`
		Changes []Change    `json:"changes"`
	}{exact(id), request.Reason, request.Refuse, request.DryRun, append([]Change{}, request.Changes...)})
	if err != nil {
		return Receipt{}, &Error{Kind: ErrNotApplied, Reason: "bad_request", Message: err.Error(), ID: id}
	}
	receipt, failure := a.deliver(ctx, body)
	if failure != nil {
		failure.ID = id
		return Receipt{}, failure
	}
	return receipt, nil
}

func (a *Admin) retry(ctx context.Context, body []byte) (Receipt, *Error) {
	deadline := time.Now().Add(a.timeout)
	first, count, inDoubt := int(a.preferred.Load()), len(a.nodes), false
	for attempt := 0; ; attempt++ {
		node := (first + attempt) % count
		timeout := min(attemptTimeout*time.Duration(attempt/count+1), max(time.Until(deadline), attemptTimeout))
		hedges := attempt < count && count > 1 && len(body) <= maxHedgedBytes
		receipt, failure := a.send(ctx, node, body, timeout, hedges)
		if failure == nil {
			return receipt, nil
		}
		inDoubt = inDoubt || failure.Kind == ErrUnknown
		if slices.Contains(retryable, failure.Reason) && time.Now().Before(deadline) && ctx.Err() == nil {
			a.preferred.Store(int64((node + 1) % count))
			if attempt+1 < count || sleep(ctx, chance.N(maxBackoff)) {
				continue
			}
		}
		// Only id_reused, which comes from the log, settles an earlier attempt's outcome.
		if inDoubt && failure.Reason != "id_reused" {
			failure.Kind = ErrUnknown
		}
		return Receipt{}, failure
	}
}

func (a *Admin) send(ctx context.Context, index int, body []byte, timeout time.Duration, hedges bool) (Receipt, *Error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	node := a.nodes[index]
	if hedges {
		defer time.AfterFunc(probeAfter, func() {
			if !a.isAlive(ctx, node) && a.isAlive(ctx, a.nodes[(index+1)%len(a.nodes)]) {
				cancel()
			}
		}).Stop()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node+"/v1/changes", bytes.NewReader(body))
	if err != nil {
		return Receipt{}, noReply(err)
	}
	request.Header = http.Header{"Authorization": {a.bearer}, "Content-Type": {"application/json"}}
	// Unlike a client, a transport follows no redirect.
	response, err := a.transport.RoundTrip(request)
	if err != nil {
		return Receipt{}, noReply(err)
	}
	defer response.Body.Close()
	var reply struct {
		Receipt
		Type, Detail, Outcome string
	}
	switch err := json.NewDecoder(response.Body).Decode(&reply); {
	case err == nil && response.StatusCode == http.StatusOK && reply.Token != "":
		return reply.Receipt, nil
	case err == nil && reply.Outcome == "not_applied":
		return Receipt{}, &Error{Kind: ErrNotApplied, Reason: reply.Type, Message: reply.Detail}
	case err == nil && reply.Outcome == "unknown":
		return Receipt{}, &Error{Kind: ErrUnknown, Reason: reply.Type, Message: reply.Detail}
	}
	// A reply in any other shape comes from a proxy, which cannot know the outcome.
	return Receipt{}, noReply(fmt.Errorf("%s gave no whole reply: %s", node, response.Status))
}

func (a *Admin) isAlive(ctx context.Context, node string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, node+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := a.transport.RoundTrip(request)
	return err == nil && response.Body.Close() == nil
}

func noReply(err error) *Error {
	kind := ErrUnknown
	if network := new(net.OpError); errors.As(err, &network) && network.Op == "dial" {
		kind = ErrNotApplied
	}
	return &Error{Kind: kind, Reason: "no_reply", Message: err.Error()}
}

func isSecure(node *url.URL) bool {
	host := node.Hostname()
	local := host == "localhost" || net.ParseIP(host).IsLoopback()
	return node.Scheme == "https" && host != "" || node.Scheme == "http" && local
}

func badConfig(message string) error {
	return &Error{Kind: ErrBadArgument, Reason: "bad_config", Message: message}
}

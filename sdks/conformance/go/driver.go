// The Go driver. ../drivers.py describes its commands.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"inforce"
)

var fake = inforce.NewFake()

var cache = func() *inforce.Cache {
	if os.Args[1] == "fake" {
		return fake.Cache
	}
	cache, err := inforce.OpenWith(os.Args[1], inforce.Options{
		Grace:    milliseconds(cmp.Or(os.Getenv("GRACE_MS"), "0")),
		Fallback: strings.Fields(strings.ReplaceAll(os.Getenv("FALLBACK"), ",", " ")),
		Token:    os.Getenv("FALLBACK_TOKEN"),
		CAFile:   os.Getenv("FALLBACK_CA"),

		DecisionLog: os.Getenv("DECISION_LOG"),
	})
	if err != nil {
		panic(err)
	}
	return cache
}()

var store string

var onWard = inforce.Condition{Name: "on_ward", Context: map[string]any{"wards": []string{"4"}}}

var kinds = map[error]string{
	inforce.ErrNotCurrent:   "not_current",
	inforce.ErrBadArgument:  "bad_argument",
	inforce.ErrUnanswerable: "unanswerable",
	inforce.ErrNotApplied:   "not_applied",
	inforce.ErrUnknown:      "unknown",
}

func main() {
	defer inforce.Flush()
	if len(os.Args) > 2 {
		fmt.Println("child")
	}
	lines, escapes := bufio.NewScanner(os.Stdin), strings.NewReplacer("^", "\x00", "~", "\xff")
	lines.Buffer(nil, 4<<20)
	for lines.Scan() && lines.Text() != "exit" {
		fmt.Println(run(strings.Split(escapes.Replace(lines.Text()), "\t")))
	}
}

func run(words []string) string {
	switch words[0] {
	case "check", "many":
		return check(words[0] == "many", inforce.Token(words[1]), milliseconds(words[2]), triples(words[3:]))
	case "linked":
		return linked(triples(words[1:4])[0], words[4], words[5:])
	case "plan":
		return plan(inforce.Token(words[1]), milliseconds(words[2]), words[3:6], words[6], words[7:])
	case "store":
		return choose(words[1], words[2], words[3:])
	case "request":
		cache, _ = inforce.FromContext(inforce.NewContext(context.Background(), cache.ForRequest()))
		return "done"
	case "hold":
		return hold(words[1], words[2], milliseconds(words[3]), triples(words[4:7])[0], words[7:])
	case "session":
		return session(words[1])
	case "release":
		holds[words[1]].Release()
		return "done"
	case "write":
		config := inforce.AdminConfig{Timeout: milliseconds(words[1]), Token: words[2], URLs: strings.Split(words[3], ",")}
		return write(config, words[4], words[5:])
	case "commit":
		return commit(inforce.AdminConfig{Token: words[1], URLs: strings.Split(words[2], ",")}, words[3], words[4])
	case "burst":
		config := inforce.AdminConfig{Timeout: milliseconds(words[1]), Token: words[2], URLs: strings.Split(words[3], ",")}
		return burst(config, number(words[4]), number(words[5]), number(words[6]), words[7])
	case "receipt":
		return receipt(words[1], inforce.AdminConfig{Token: words[2], URLs: words[3:4]}, words[4], words[5:])
	case "fake":
		return control(words[1], words[2:])
	case "threads":
		return threads(number(words[1]), words[2:])
	case "crowd":
		return crowd(number(words[1]), triples(words[2:]))
	case "copies":
		return copies()
	case "fork":
		return fork()
	default:
		return timed(words[0] == "requests", number(words[1]), triples(words[2:]))
	}
}

// copies uses a fake and its cache through copies, while the originals are collected and other fakes,
// which refuse, take whatever memory that frees.
func copies() string {
	kept := *inforce.NewFake()
	kept.Grant("ana", "read", "ward/4")
	handle := *kept.Cache
	kept.Cache, kept.Admin = nil, nil
	var others []*inforce.Fake
	defer func() { runtime.KeepAlive(others) }()
	for range 20 {
		runtime.GC()
		time.Sleep(10 * time.Millisecond)
		others = append(others, inforce.NewFake())
		others[len(others)-1].Refuse("no_majority")
		kept.Recover()
		if decision, err := handle.Check("ana", "read", "ward/4"); !decision.Allowed {
			return fmt.Sprint("deny ", err)
		}
	}
	return "allow"
}

func choose(name, model string, given []string) string {
	options := inforce.StoreOptions{Model: model}
	if len(given) > 0 {
		options.Context = map[string]any{"ward": given[0]}
		options.ContextualTuples = []inforce.Tuple{{User: given[1], Relation: given[2], Object: given[3], Condition: &onWard}}
	}
	chosen, err := cache.Store(name), error(nil)
	if model != "" || len(given) > 0 {
		chosen, err = cache.StoreWith(name, options)
	}
	if err != nil {
		return failure(err)
	}
	cache, store = chosen, name
	return "done"
}

func check(many bool, token inforce.Token, wait time.Duration, questions []inforce.Question) string {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	decisions, err := make([]inforce.Decision, 1), error(nil)
	switch {
	case many:
		decisions, err = cache.CheckManyWaiting(ctx, token, questions...)
	case token != "" || wait > 0:
		decisions[0], err = cache.CheckWaiting(ctx, token, questions[0])
	default:
		decisions[0], err = cache.Check(questions[0].Subject, questions[0].Action, questions[0].Resource)
	}
	if err != nil {
		return failure(err)
	}
	var reply []string
	for _, decision := range decisions {
		verdict := map[bool]string{true: "allow", false: "deny"}[decision.Allowed]
		reply = append(reply, fmt.Sprintf("%s %d", verdict, decision.Position))
	}
	return strings.Join(reply, " ")
}

func write(config inforce.AdminConfig, id string, words []string) string {
	admin, err := newAdmin(config)
	if err != nil {
		return failure(err)
	}
	refuse := []inforce.Safeguard{inforce.UnknownSubject, inforce.LiftsLockout}
	request := inforce.Request{ID: id, Reason: "conformance", Refuse: refuse, Changes: batch(words)}
	receipt, err := admin.Write(context.Background(), request)
	if err != nil {
		return failure(err)
	}
	return fmt.Sprintf("in_force %d %s %s", receipt.Position, receipt.Token, receipt.Created)
}

func commit(config inforce.AdminConfig, source, server string) string {
	admin, err := newAdmin(config)
	if err != nil {
		return failure(err)
	}
	done, err := admin.WaitForCommit(context.Background(), source, server)
	if err != nil {
		return failure(err)
	}
	return fmt.Sprintf("%s %s %d", done.LSN, done.Token, done.BadRows)
}

func burst(config inforce.AdminConfig, clients, atOnce, count int, prefix string) string {
	admins := make([]*inforce.Admin, clients)
	for at := range admins {
		admins[at], _ = inforce.NewAdmin(config)
	}
	var writers sync.WaitGroup
	var inForce atomic.Int64
	began := time.Now()
	for writer := range atOnce {
		writers.Add(1)
		go func() {
			defer writers.Done()
			for at := writer; at < count; at += atOnce {
				changes := []inforce.Change{inforce.Revoke(prefix+strconv.Itoa(at), "read", "ward/4")}
				if _, err := admins[writer%clients].Write(context.Background(), inforce.Request{Changes: changes}); err == nil {
					inForce.Add(1)
				}
			}
		}()
	}
	writers.Wait()
	return fmt.Sprint(inForce.Load(), time.Since(began).Milliseconds())
}

func receipt(mode string, config inforce.AdminConfig, id string, words []string) string {
	admin, _ := newAdmin(config)
	request := inforce.Request{ID: id, DryRun: mode == "dry", Changes: batch(words)}
	if mode == "waive" {
		request.Waive = []inforce.Safeguard{inforce.LiftsLockout}
	}
	receipt, err := admin.Write(context.Background(), request)
	if err != nil {
		return failure(err)
	}
	text, _ := json.Marshal(receipt)
	return string(text)
}

func newAdmin(config inforce.AdminConfig) (*inforce.Admin, error) {
	if config.URLs[0] == "fake" {
		return fake.Admin, nil
	}
	return inforce.NewAdmin(config)
}

func batch(words []string) (made []inforce.Change) {
	for it := range slices.Chunk(words, 4) {
		made = append(made, changes(it[0], it[1], it[2], it[3])...)
	}
	return made
}

func changes(op, s, a, r string) (made []inforce.Change) {
	far := time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
	named := map[string]inforce.Change{
		"grant":        inforce.Grant(s, a, r),
		"revoke":       inforce.Revoke(s, a, r),
		"until":        inforce.GrantUntil(s, a, r, far),
		"revoke_all":   inforce.RevokeAll(s),
		"suspend":      inforce.Suspend(s),
		"resume":       inforce.Resume(s),
		"join":         inforce.Join(s, r),
		"leave":        inforce.Leave(s, r),
		"define_role":  inforce.DefineRole(s, a, r),
		"set_parent":   inforce.SetParent(s, r),
		"unset_parent": inforce.UnsetParent(s, r),
		"create_store": inforce.CreateStore(store),
		"delete_store": inforce.DeleteStore(store),
		"write_model":  inforce.WriteModel(store, []byte(s)),
		"retire_model": inforce.RetireModel(store, s),
		"supply":       inforce.Supply(store, s),
		"unsupply":     inforce.Unsupply(store, s),
		"write_tuple":  inforce.WriteTuple(store, s, a, r),
		"tuple_until":  inforce.WriteTupleUntil(store, s, a, r, far),
		"tuple_when":   inforce.WriteTuple(store, s, a, r).When(onWard),
		"tuple_unset":  inforce.WriteTuple(store, s, a, r).When(inforce.Condition{Name: "on_ward", Context: map[string]any{"wards": nil}}),
		"tuple_bare":   inforce.WriteTuple(store, s, a, r).WithOldCondition(inforce.RemoveCondition),
		"delete_tuple": inforce.DeleteTuple(store, s, a, r),
	}
	if op == "every" {
		op = "until revoke_all suspend resume join leave define_role set_parent unset_parent"
	}
	for _, name := range strings.Fields(op) {
		made = append(made, named[name])
	}
	return made
}

func control(method string, words []string) string {
	var err error
	switch method {
	case "grant":
		_, err = fake.Grant(words[0], words[1], words[2])
	case "revoke":
		_, err = fake.Revoke(words[0], words[1], words[2])
	case "refuse":
		err = fake.Refuse(words[0])
	case "recover":
		fake.Recover()
	default:
		err = fake.Advance(milliseconds(words[0]))
	}
	if err != nil {
		return failure(err)
	}
	return "done"
}

func threads(rounds int, command []string) string {
	replies := make([]string, 4*rounds)
	var group sync.WaitGroup
	for share := range slices.Chunk(replies, rounds) {
		group.Add(1)
		go func() {
			defer group.Done()
			for i := range share {
				share[i] = run(command)
			}
		}()
	}
	group.Wait()
	slices.Sort(replies)
	return strings.Join(slices.Compact(replies), "\t")
}

func crowd(count int, question []inforce.Question) string {
	answered := make(chan string)
	for range count {
		go func() { answered <- check(true, "", 0, question) }()
	}
	var replies []string
	ticks := 0
	for len(replies) < count {
		select {
		case reply := <-answered:
			replies = append(replies, reply)
		case <-time.After(time.Millisecond):
			ticks++
		}
	}
	slices.Sort(replies)
	return strings.Join(append(slices.Compact(replies), strconv.Itoa(ticks)), "\t")
}

func fork() string {
	child := exec.Command(os.Args[0], os.Args[1], "child")
	child.Stdin, child.Stdout, child.Stderr = os.Stdin, os.Stdout, os.Stderr
	if err := child.Run(); err != nil {
		return err.Error()
	}
	return "parent"
}

func timed(areRequests bool, rounds int, questions []inforce.Question) string {
	allowed, began := 0, time.Now()
	for range rounds {
		own := cache
		if areRequests {
			own = cache.ForRequest()
		}
		for _, q := range questions {
			if decision, err := own.Check(q.Subject, q.Action, q.Resource); err != nil {
				return failure(err)
			} else if decision.Allowed {
				allowed++
			}
		}
	}
	return fmt.Sprintf("%d %d", allowed, time.Since(began))
}

func failure(err error) string {
	return kinds[errors.Unwrap(err)] + " " + err.(*inforce.Error).Reason
}

func triples(names []string) (questions []inforce.Question) {
	for it := range slices.Chunk(names, 3) {
		questions = append(questions, inforce.Question{Subject: it[0], Action: it[1], Resource: it[2]})
	}
	return questions
}

func milliseconds(word string) time.Duration {
	return time.Duration(number(word)) * time.Millisecond
}

func number(word string) int {
	value, _ := strconv.Atoi(word)
	return value
}

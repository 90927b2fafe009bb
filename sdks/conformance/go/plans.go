// The Go driver's commands for plans and links.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"inforce"
)

func linked(question inforce.Question, relation string, users []string) string {
	handle, err := cache.WithParents(question.Resource, users...)
	if relation != "" {
		handle, err = cache.WithLinks(question.Resource, inforce.Links{relation: users})
	}
	if err != nil {
		return failure(err)
	}
	decision, err := handle.Check(question.Subject, question.Action, question.Resource)
	if err != nil {
		return failure(err)
	}
	return fmt.Sprintf("%s %d", map[bool]string{true: "allow", false: "deny"}[decision.Allowed], decision.Position)
}

func plan(token inforce.Token, wait time.Duration, names []string, format string, words []string) string {
	question := inforce.PlanQuestion{Subject: names[0], Action: names[1], Type: names[2], Columns: map[string]inforce.Column{}}
	table := inforce.Table{"id": {SQL: "t.id", Type: inforce.Integer}}
	for it := range slices.Chunk(words, 5) {
		question.Columns[it[0]] = inforce.Column{Link: it[1], Kind: it[2], Via: it[3], Many: it[4] != ""}
		table[it[0]] = inforce.Field{SQL: "t." + it[0], Type: inforce.Integer}
		if it[4] != "" {
			table[it[0]] = inforce.Field{SQL: "m." + it[0], Type: inforce.Integer, From: "m", Where: "m.id = t.id"}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	var planned *inforce.Plan
	var err error
	if token != "" || wait > 0 {
		planned, err = cache.PlanWaiting(ctx, token, question)
	} else {
		planned, err = cache.Plan(question)
	}
	if err != nil {
		return failure(err)
	}
	rendered, err := render(planned, format, table)
	if err != nil {
		return failure(err)
	}
	return fmt.Sprintf("%d %s", planned.Position, rendered)
}

func render(planned *inforce.Plan, format string, table inforce.Table) ([]byte, error) {
	switch format {
	case "tree":
		return planned.Filter, nil
	case "cerbos":
		return planned.Cerbos(table)
	}
	text, params, err := planned.SQL(inforce.Dialect(format), table, "?")
	if err != nil {
		return nil, err
	}
	return json.Marshal(map[string]any{"text": text, "params": append([]any{}, params...)})
}

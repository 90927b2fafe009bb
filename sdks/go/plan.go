package inforce

// #include "inforce.h"
import "C"

import (
	"context"
	"encoding/json"
	"runtime"
)

// PlanQuestion asks on which rows of a Type the Subject may do the Action. For grants, Type is the
// prefix that makes a resource of a row's id, such as "chart/".
type PlanQuestion struct {
	Subject, Action, Type string
	// Columns are those in which the rows name other objects.
	Columns map[string]Column
}

// Column is one in which rows name other objects.
type Column struct {
	// Link is the relation whose users it holds, in place of any stored tuples. Grants need none.
	Link string `json:"link,omitempty"`
	// Kind says which users, such as "group#member", if the relation admits several. For grants it is
	// the prefix of the parents' names, such as "ward/".
	Kind string `json:"kind,omitempty"`
	// Many says that a row may have several values.
	Many bool `json:"many,omitempty"`
	// Via is the column from whose object the relation starts, if not from the row.
	Via string `json:"via,omitempty"`
}

// Plan says which rows a check would allow, at Position. Make one for each query.
type Plan struct {
	Position uint64
	Token    Token
	// Filter is false, or a tree of "and", "or", "in" and "not_in".
	Filter  json.RawMessage
	planned string
}

// Dialect is a database's SQL.
type Dialect string

// With PostgreSQL each parameter is a []string, and with SQLite a string.
const (
	PostgreSQL Dialect = "postgresql"
	SQLite     Dialect = "sqlite"
)

// IDType is how a database keeps an id.
type IDType string

// The zero IDType is Text.
const (
	Text    IDType = "text"
	Integer IDType = "integer"
	UUID    IDType = "uuid"
)

// Table says where "id" and each column are in the database: by default, as text under that name.
type Table map[string]Field

// Field is one column, as the database has it. Its SQL goes into the query as it is.
type Field struct {
	SQL  string `json:"sql,omitempty"`
	Type IDType `json:"type,omitempty"`
	// For a column that is Many, From has a row for each value, such as "chart_teams t", and Where
	// says which belong to the outer row, such as "t.chart_id = charts.id".
	From  string `json:"from,omitempty"`
	Where string `json:"where,omitempty"`
}

// Plan makes a filter for the application's own query. It waits and fails as [Cache.Check] does.
func (c *Cache) Plan(question PlanQuestion) (*Plan, error) {
	return c.plan("", question, grace, new(C.inforce_began))
}

// PlanWaiting is [Cache.Plan], waiting as [Cache.CheckWaiting] does.
func (c *Cache) PlanWaiting(ctx context.Context, atLeast Token, question PlanQuestion) (*Plan, error) {
	return poll(ctx, func(wait C.uint32_t, began *C.inforce_began) (*Plan, error) {
		return c.plan(atLeast, question, wait, began)
	})
}

func (c *Cache) plan(atLeast Token, question PlanQuestion, wait C.uint32_t, began *C.inforce_began) (*Plan, error) {
	asked, err := encode(struct {
		Subject exact             `json:"subject"`
		Action  exact             `json:"action"`
		Type    exact             `json:"type"`
		Columns map[string]Column `json:"columns,omitempty"`
	}{exact(question.Subject), exact(question.Action), exact(question.Type), question.Columns})
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(c)
	planned, err := persist(c, wait, began, func(wait C.uint32_t) (string, error) {
		return receive(func(pinner *runtime.Pinner, text **C.char, failure *C.inforce_error) C.inforce_status {
			demand := C.inforce_demand{at_least: pin(pinner, string(atLeast)), wait_ms: wait}
			return C.inforce_plan(c.handle, pin(pinner, asked), &demand, began, text, failure)
		})
	})
	if err != nil {
		return nil, err
	}
	plan := &Plan{planned: planned}
	return plan, decode(planned, plan)
}

// SQL returns a condition for WHERE, and the values of its placeholders. The first of those is "$1"
// or a later number, "?" or "%s". If empty, it is "$1" for PostgreSQL and "?" for SQLite.
func (p *Plan) SQL(dialect Dialect, table Table, placeholder string) (text string, params []any, err error) {
	rendered, err := p.render(string(dialect), table, placeholder)
	if err != nil {
		return "", nil, err
	}
	if dialect == PostgreSQL {
		return decodeSQL[[]string](rendered)
	}
	return decodeSQL[string](rendered)
}

// Cerbos returns the filter of a PlanResources reply. Of the table, it reads only the types.
func (p *Plan) Cerbos(table Table) (json.RawMessage, error) {
	rendered, err := p.render("cerbos", table, "")
	return json.RawMessage(rendered), err
}

func (p *Plan) render(format string, table Table, placeholder string) (string, error) {
	rendering, err := encode(struct {
		Format      string `json:"format"`
		Table       Table  `json:"table,omitempty"`
		Placeholder string `json:"placeholder,omitempty"`
	}{format, table, placeholder})
	if err != nil {
		return "", err
	}
	return receive(func(pinner *runtime.Pinner, text **C.char, failure *C.inforce_error) C.inforce_status {
		return C.inforce_render(pin(pinner, p.planned), pin(pinner, rendering), text, failure)
	})
}

// receive copies and frees the JSON that a call gives.
func receive(call func(*runtime.Pinner, **C.char, *C.inforce_error) C.inforce_status) (string, error) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	var text *C.char
	var failure C.inforce_error
	if status := call(&pinner, &text, &failure); status != C.INFORCE_OK {
		return "", failed(status, failure)
	}
	defer C.inforce_free_json(text)
	return C.GoString(text), nil
}

func decodeSQL[Param any](rendered string) (text string, params []any, err error) {
	var sql struct {
		Text   string
		Params []Param
	}
	err = decode(rendered, &sql)
	for _, param := range sql.Params {
		params = append(params, param)
	}
	return sql.Text, params, err
}

func decode(text string, into any) error {
	if err := json.Unmarshal([]byte(text), into); err != nil {
		return &Error{Kind: ErrInternal, Reason: "internal", Message: err.Error()}
	}
	return nil
}

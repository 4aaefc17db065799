package debug

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/go-delve/delve/service/api"
)

// An rpcRelay passes on Delve's own protocol, without the values that a checker rejects.
type rpcRelay struct {
	checker
	allowCreate func(path string)
	evaluations sync.Map // of rpcParams, by the request's id
}

type rpcParams struct {
	Destination string
	Scope       api.EvalScope
	Expr        string
}

// forward also lets the server create the file that a request for a core dump names.
func (r *rpcRelay) forward(server io.Writer, client io.Reader) error {
	for decoder := json.NewDecoder(client); ; {
		var text json.RawMessage
		if err := decoder.Decode(&text); err != nil {
			return err
		}
		var request struct {
			ID     json.RawMessage
			Method string
			Params [1]rpcParams
		}
		_ = json.Unmarshal(text, &request) // the server reports a bad one
		switch request.Method {
		case "RPCServer.DumpStart":
			r.allowCreate(request.Params[0].Destination)
		case "RPCServer.Eval":
			r.evaluations.Store(string(request.ID), request.Params[0])
		}
		if _, err := server.Write(text); err != nil {
			return err
		}
	}
}

func (r *rpcRelay) answer(client io.Writer, server io.Reader) error {
	for decoder, encoder := json.NewDecoder(server), json.NewEncoder(client); ; {
		var reply struct {
			ID     json.RawMessage `json:"id"`
			Result json.RawMessage `json:"result"`
			Error  any             `json:"error"`
		}
		if err := decoder.Decode(&reply); err != nil {
			return err
		}
		if asked, ok := r.evaluations.LoadAndDelete(string(reply.ID)); ok {
			if err := r.checkExpression(asked.(rpcParams).Scope, asked.(rpcParams).Expr); err != nil {
				reply.Result, reply.Error = nil, err.Error()
			}
		}
		var err error
		if reply.Result, err = r.checkResult(reply.Result); err != nil {
			return err
		}
		if err := encoder.Encode(&reply); err != nil {
			return err
		}
	}
}

func (r *rpcRelay) checkResult(text json.RawMessage) (json.RawMessage, error) {
	if !bytes.Contains(text, []byte(`"LocationExpr"`)) {
		return text, nil
	}
	var result any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&result); err != nil {
		return nil, err
	}
	r.hideWithin(result)
	return json.Marshal(result)
}

// hideWithin finds each api.Variable and api.Thread in any method's result, by its fields.
func (r *rpcRelay) hideWithin(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			r.hideWithin(item)
		}
	case map[string]any:
		if !r.isWhole(field[string](value, "LocationExpr"), field[string](value, "type")) {
			hideVariable(value)
		}
		goroutine, _ := field[json.Number](value, "goroutineID").Int64() // only a thread has one
		expressions, printed := field[[]any](value["breakPoint"], "variables"), field[[]any](value["breakPointInfo"], "variables")
		for i := range min(len(expressions), len(printed)) {
			v, ok := printed[i].(map[string]any)
			if ok && r.checkExpression(api.EvalScope{GoroutineID: goroutine}, fmt.Sprint(expressions[i])) != nil {
				hideVariable(v)
			}
		}
		for _, item := range value {
			r.hideWithin(item)
		}
	}
}

// field returns the zero value unless a decoded object has a field of that name and type.
func field[T any](object any, name string) T {
	fields, _ := object.(map[string]any)
	value, _ := fields[name].(T)
	return value
}

func hideVariable(v map[string]any) {
	if field[string](v, "unreadable") != "" {
		return
	}
	name, typeName, flags := v["name"], v["type"], v["flags"]
	clear(v)
	v["name"], v["type"], v["flags"], v["unreadable"] = name, typeName, flags, partlyKnown
}

package debug

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/go-delve/delve/service"
	"github.com/go-delve/delve/service/api"

	"reprise.dev/reprise/internal/query/core"
)

// A checker finds the variables that the compiler has kept only some parts of, whose other parts Delve would fill in.
// It asks the server on a connection of its own.
type checker struct{ client service.Client }

const partlyKnown = "only some parts of it are known, most likely because the compiler no longer needed the rest"

func (c checker) isWhole(location, typeName string) bool {
	if core.PiecesCover(location, -1) { // it is not in pieces
		return true
	}
	t, err := c.client.TypeInfo(typeName)
	return err == nil && core.PiecesCover(location, t.Size)
}

var inOtherFrame = regexp.MustCompile(`runtime\.frame\(\d+\)\.\w+`)

// checkExpression returns an error if an expression uses such a variable.
func (c checker) checkExpression(scope api.EvalScope, expression string) error {
	for _, name := range slices.Concat(core.VariablesIn(expression), inOtherFrame.FindAllString(expression, -1)) {
		if v, err := c.client.EvalVariable(scope, name, api.LoadConfig{}); err == nil && !c.isWhole(v.LocationExpr, v.Type) {
			return fmt.Errorf("%s cannot be read here: %s", name, partlyKnown)
		}
	}
	return nil
}

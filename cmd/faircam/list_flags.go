package main

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// trimListFlags makes every comma-separated flag read "a, b" as "a,b", from an argument, a variable or --config.
func trimListFlags(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(visited kong.Visitable, next kong.Next) error {
		if flag, ok := visited.(*kong.Flag); ok && flag.IsSlice() && flag.Tag.Sep == ',' {
			flag.Mapper = trimmingMapper{flag.Mapper}
		}
		return next(nil)
	})
}

// trimmingMapper removes the spaces around the items of a list, and the empty items of a list of paths.
type trimmingMapper struct{ kong.Mapper }

func (m trimmingMapper) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	text, isText := ctx.Scan.Peek().Value.(string)
	if !isText {
		return m.Mapper.Decode(ctx, target)
	}
	isPath := ctx.Value.Tag.Type == "path"
	var items []string
	for _, item := range kong.SplitEscaped(text, ',') {
		trimmed := strings.TrimSpace(item)
		if isPath && trimmed != item {
			if _, err := os.Stat(item); err == nil { // An earlier release may have stored video there.
				return fmt.Errorf("%q exists with its spaces: move its contents to %q and remove it", kong.ExpandPath(item), trimmed)
			}
		}
		if trimmed != "" || !isPath {
			items = append(items, trimmed)
		}
	}
	ctx.Scan.PushTyped(kong.JoinEscaped(items, ','), ctx.Scan.Pop().Type)
	return m.Mapper.Decode(ctx, target)
}

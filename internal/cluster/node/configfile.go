package node

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"

	"github.com/faircam/faircam/internal/base/yamlfile"
)

// configFile resolves flags from a YAML mapping. Values stay text, so each flag parses its own type.
type configFile map[string]yaml.Node

// LoadConfigFile is the kong.ConfigurationLoader of --config. A key is a flag's name in any letter
// case, with hyphens or underscores.
func LoadConfigFile(input io.Reader) (kong.Resolver, error) {
	var document map[string]yaml.Node
	if err := yamlfile.DecodeOnlyDocument(yaml.NewDecoder(input), &document); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("--config is not a YAML mapping of flag names to values: %w", err)
	}
	file := configFile{}
	for key, value := range document {
		name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
		if other, found := file[name]; found {
			return nil, fmt.Errorf("--config sets %s on lines %d and %d: remove one", name, other.Line, value.Line)
		}
		file[name] = value
	}
	return file, nil
}

// Validate rejects keys that name no flag.
func (f configFile) Validate(application *kong.Application) error {
	unknown := maps.Clone(f)
	for _, command := range application.Children {
		if command.Name == "node" {
			for _, flag := range command.Flags {
				delete(unknown, flag.Name)
			}
		}
	}
	var failure error
	for _, key := range slices.Sorted(maps.Keys(unknown)) {
		failure = errors.Join(failure,
			fmt.Errorf("--config line %d has the unknown key %q: use a flag name from `faircam node --help`", f[key].Line, key))
	}
	return failure
}

// Resolve returns a flag's value, or nil when the file has none or the environment sets it.
func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value, found := f[flag.Name]
	if !found || value.ShortTag() == "!!null" || slices.ContainsFunc(flag.Envs, func(name string) bool {
		return os.Getenv(name) != ""
	}) {
		return nil, nil
	}
	var text string
	var list []string
	switch {
	case value.Decode(&text) == nil:
		return text, nil
	case flag.IsSlice() && value.Decode(&list) == nil:
		return kong.JoinEscaped(list, ','), nil
	default:
		return nil, fmt.Errorf("--config line %d has a nested value: write it as on the command line", value.Line)
	}
}

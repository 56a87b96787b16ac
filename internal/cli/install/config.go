package install

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v4"

	"github.com/faircam/faircam/internal/base/yamlfile"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
)

const configHeader = "# The keys are the flags of `faircam node`. Restart the node after a change.\n"

// identityFlags must match the credentials, so --set refuses them.
var identityFlags = []string{"role", "name", "machine", "credentials", "config", "with"}

// nodeConfig is the content of a node's YAML file, by flag name.
type nodeConfig map[string]any

func loadNodeConfig(path string) (nodeConfig, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document map[string]any
	if err := yaml.Unmarshal(data, &document); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	config := nodeConfig{}
	for key, value := range document {
		config[normalizeFlagName(key)] = value
	}
	return config, nil
}

func normalizeFlagName(name string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(name, "--"), "_", "-"))
}

func (c nodeConfig) getValue(flag string) string {
	text, _ := c[flag].(string)
	return text
}

// listValues returns the items of a repeatable flag, which a file has as a list or as comma-separated text.
func (c nodeConfig) listValues(flag string) []string {
	items, _ := c[flag].([]any)
	values := kong.SplitEscaped(c.getValue(flag), ',')
	for _, item := range items {
		values = append(values, fmt.Sprint(item))
	}
	return values
}

func (c nodeConfig) encode() ([]byte, error) {
	data, err := yaml.Marshal(map[string]any(c))
	return append([]byte(configHeader), data...), err
}

// replaceValues returns the file's content, with its comments, and with the keys that values has replaced.
func replaceValues(path string, values nodeConfig) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document yaml.Node
	if err := yamlfile.DecodeOnlyDocument(yaml.NewDecoder(bytes.NewReader(data)), &document); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	for _, mapping := range document.Content {
		for pair := range slices.Chunk(mapping.Content, 2) {
			value, found := values[normalizeFlagName(pair[0].Value)]
			if !found {
				continue
			}
			if err := pair[1].Encode(value); err != nil {
				return nil, err
			}
		}
	}
	return yaml.Marshal(&document)
}

// setting is one --set. An empty role means every role.
type setting struct {
	role  cluster.Role
	flag  string
	value any
}

// parseSettings checks each [ROLE.]FLAG[=VALUE] against the flags of the application's node command.
func parseSettings(arguments []string, application *kong.Application) ([]setting, error) {
	var flags []*kong.Flag
	for _, command := range application.Children {
		if command.Name == "node" {
			flags = command.Flags
		}
	}
	settings := make([]setting, len(arguments))
	for index, argument := range arguments {
		var err error
		if settings[index], err = parseSetting(argument, flags); err != nil {
			return nil, fmt.Errorf("--set %q: %w", argument, err)
		}
	}
	return settings, nil
}

func parseSetting(argument string, flags []*kong.Flag) (setting, error) {
	name, text, hasValue := strings.Cut(argument, "=")
	parsed := setting{flag: normalizeFlagName(name)}
	if role, flag, found := strings.Cut(parsed.flag, "."); found {
		parsed.role, parsed.flag = cluster.Role(role), flag
		if !slices.Contains(enrollment.AllRoles, parsed.role) {
			return parsed, fmt.Errorf("%q is no role: choose from %v", role, enrollment.AllRoles)
		}
	}
	index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == parsed.flag })
	switch {
	case index < 0:
		return parsed, fmt.Errorf("%q is unknown: use a flag name from `faircam node --help`", parsed.flag)
	case slices.Contains(identityFlags, parsed.flag):
		return parsed, fmt.Errorf("%s follows from --roles and --machine: use those", parsed.flag)
	case !hasValue && flags[index].IsBool():
		text = "true"
	case !hasValue:
		return parsed, fmt.Errorf("it has no value: write %s=VALUE", name)
	}
	flag := *flags[index].Value // a copy, because Parse marks the flag as set
	target := reflect.New(flag.Target.Type()).Elem()
	if err := flag.Parse(kong.ScanAsType(kong.FlagValueToken, text), target); err != nil {
		return parsed, err
	}
	if flag.Enum != "" && !flag.EnumMap()[text] {
		return parsed, fmt.Errorf("choose from %s", flag.Enum)
	}
	parsed.value = text
	if flag.Tag.Type == "path" {
		parsed.value = target.Interface() // absolute, since the node has another working directory
	}
	return parsed, nil
}

package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

const referencePath = "../../docs/reference.md"

var updatesReference = flag.Bool("update", false, "rewrite "+referencePath)

const referenceHeader = `# Commands and flags

` + "`make reference`" + ` generates this page. A flag that several commands share is described where it first appears. Each flag of ` +
	"`node` is also a key of its `--config` file and a variable such as `FAIRCAM_DATA_DIR`.\n"

// renderReference omits the flags of the commands for tests and measurements, which have --help.
func renderReference(application *kong.Application) string {
	page, described := &strings.Builder{}, map[string]bool{}
	page.WriteString(referenceHeader)
	for _, command := range application.Leaves(true) {
		usage := command.Path()
		for _, argument := range command.Positional {
			usage += " " + argument.ShortSummary()
		}
		fmt.Fprintf(page, "\n## `%s`\n\n%s\n", usage, command.Help)
		if name := command.Name; name == "bench" || name == "compare" || name == "simulate" {
			continue
		}
		var lines, shared []string
		for _, flags := range command.AllFlags(true)[1:] {
			for _, option := range flags {
				name := "`--" + option.Name + "`"
				line := "- " + name + " " + option.Help
				if option.Default != "" && !strings.Contains(option.Help, "Default") {
					line += " Default: " + option.Default + "."
				}
				if described[line] {
					shared = append(shared, name)
				} else {
					lines, described[line] = append(lines, line), true
				}
			}
		}
		shared = slices.DeleteFunc(shared, func(name string) bool { return slices.Contains(clientFlags, name) })
		if len(shared) > 0 {
			lines = append(lines, "- "+strings.Join(shared, ", "))
		}
		if len(lines) > 0 {
			fmt.Fprintf(page, "\n%s\n", strings.Join(lines, "\n"))
		}
	}
	return page.String()
}

// clientFlags belong to every API client, and are not repeated.
var clientFlags = []string{"`--url`", "`--token`", "`--ca-file`", "`--cell`", "`--json`"}

func TestReferenceListsTodaysFlags(t *testing.T) {
	parser, err := kong.New(&commandLine{}, buildParserOptions(t.Context())...)
	require.NoError(t, err)
	expected := renderReference(parser.Model)
	if *updatesReference {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected), 0o644))
	}
	actual, _ := os.ReadFile(referencePath)
	require.True(t, expected == string(actual), "%s is out of date: run `make reference`", referencePath)
}

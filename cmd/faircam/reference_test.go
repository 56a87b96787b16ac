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

` + "`make reference`" + " generates this page. `--help` describes the flags that it only names. Every API client has the " +
	"flags of `status` from `--url` on. Each flag of `node` is also a key of its `--config` file and a variable such as `FAIRCAM_DATA_DIR`.\n"

// renderReference omits the flags of the commands for tests and measurements, and only names those of API clients.
func renderReference(application *kong.Application) string {
	page, described := &strings.Builder{}, map[string]bool{}
	page.WriteString(referenceHeader)
	for _, command := range application.Leaves(true) {
		usage := command.Path()
		for _, argument := range command.Positional {
			usage += " " + argument.ShortSummary()
		}
		flags := slices.Concat(command.AllFlags(true)[1:]...)
		if name := command.Name; name == "bench" || name == "compare" || name == "simulate" {
			flags = nil
		}
		isClient := slices.ContainsFunc(flags, func(option *kong.Flag) bool { return option.Name == "url" })
		describesFlags := !isClient || slices.Contains(describedClients, command.Path())
		var lines, names []string
		for _, option := range flags {
			name := "`--" + option.Name + "`"
			line := "- " + name + " " + option.Help
			if option.Default != "" && !strings.Contains(option.Help, "Default") {
				line += " Default: " + option.Default + "."
			}
			if describesFlags && !described[line] {
				lines, described[line] = append(lines, line), true
			} else if !isClient || !slices.Contains(clientFlags, name) {
				names = append(names, name)
			}
		}
		fmt.Fprintf(page, "\n## `%s`\n\n%s\n", usage, strings.TrimSpace(command.Help+" "+strings.Join(names, ", ")))
		if len(lines) > 0 {
			fmt.Fprintf(page, "\n%s\n", strings.Join(lines, "\n"))
		}
	}
	return page.String()
}

// describedClients have the flags of every client, and the fields of a camera.
var describedClients = []string{"status", "camera add (set)"}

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

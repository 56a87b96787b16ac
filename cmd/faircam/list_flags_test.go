package main

import (
	"os"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func parseNodeLists(t *testing.T, arguments ...string) (disks, controlAddresses any, err error) {
	parser, err := kong.New(&commandLine{}, buildParserOptions(t.Context())...)
	require.NoError(t, err)
	parsed, err := parser.Parse(append([]string{
		"node", "--role=record", "--name=a", "--data-dir=data", "--credentials=credentials",
	}, arguments...))
	if err != nil {
		return nil, nil, err
	}
	values := map[string]any{}
	for _, flag := range parsed.Flags() {
		values[flag.Name] = flag.Target.Interface()
	}
	return values["disk"], values["control"], nil
}

func TestSpacesAroundListItemsAreRemoved(t *testing.T) {
	t.Chdir(t.TempDir())
	const disks, addresses = `/d 1 , /d\, 2, `, "a:1, b:2"
	checkLists := func(arguments ...string) {
		actualDisks, actualAddresses, err := parseNodeLists(t, arguments...)
		require.NoError(t, err)
		assert.Equal(t, []string{"/d 1", "/d, 2"}, actualDisks, arguments)
		assert.Equal(t, []string{"a:1", "b:2"}, actualAddresses, arguments)
	}
	checkLists("--disk", disks, "--control", addresses)
	for _, text := range []string{"disk: " + disks + "\ncontrol: " + addresses, "disk: [/d 1, '/d, 2']\ncontrol: ['a:1', 'b:2']"} {
		require.NoError(t, os.WriteFile("node.yaml", []byte(text), 0o600))
		checkLists("--config", "node.yaml")
	}
	t.Setenv("FAIRCAM_DISK", disks)
	t.Setenv("FAIRCAM_CONTROL", addresses)
	checkLists()
}

func TestExistingPathWithSpacesIsNotReplaced(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll(" /d2", 0o700))
	_, _, err := parseNodeLists(t, "--disk", "/d1, /d2")
	require.ErrorContains(t, err, `move its contents to "/d2"`)
}

package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSizeWithACommaIsRefused(t *testing.T) {
	var size ByteSize
	require.ErrorContains(t, size.UnmarshalText([]byte("1,5GB")), "decimal point")
	require.NoError(t, size.UnmarshalText([]byte("1.5GB")))
	require.EqualValues(t, 1_500_000_000, size)
}

func TestConfigFileWithASecondDocumentIsRefused(t *testing.T) {
	for _, text := range []string{"", "# comment\n", "name: a\n", "---\nname: a\n", "name: a\n---\n# comment\n", "name: a\n...\n"} {
		_, err := LoadConfigFile(strings.NewReader(text))
		require.NoError(t, err, "%q", text)
	}
	for text, expected := range map[string]string{
		"name: a\n---\nfailure-domain: b\n": "line 3 is in a second document", "name: a\n---\n[": "not a YAML mapping",
	} {
		_, err := LoadConfigFile(strings.NewReader(text))
		require.ErrorContains(t, err, expected)
	}
}

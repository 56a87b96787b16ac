package gateway

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api/apiclient"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/testutil/controltest"
	"github.com/faircam/faircam/internal/testutil/loopbacktest"
	"github.com/faircam/faircam/internal/testutil/nodetest"
)

func TestOnlyLoopbackIsServedWithoutTLS(t *testing.T) {
	env := nodetest.NewEnv(t, "gateway-0", cluster.RoleGateway)
	for address, expectsTLS := range map[string]bool{
		"127.0.0.1:80": false, "[::1]:80": false, "localhost:80": false, ":80": true, "0.0.0.0:80": true,
		"192.0.2.1:80": true, "gateway.invalid:80": true,
	} {
		config, err := buildTLSConfig(env, Config{APIListen: address})
		require.NoError(t, err)
		require.Equal(t, expectsTLS, config != nil && len(config.Certificates) == 1, address)
	}
}

func TestRunServesTheOperatorsCertificate(t *testing.T) {
	t.Parallel()
	authority, token := nodetest.GetAuthority()
	credentials, err := authority.IssueCredentials("console", cluster.RoleGateway, "127.0.0.1")
	require.NoError(t, err)
	writeFile := func(contents string) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		return path
	}
	env, config := controltest.Start(t).NewEnv(t, "gateway-0", cluster.RoleGateway), getDefaults[Config](t)
	config.APIListen, config.APITLSCertificate = loopbacktest.ReserveAddress(t), writeFile(credentials.Node.Certificate)
	require.ErrorContains(t, Run(t.Context(), env, config), `--api-tls-key is ""`)

	config.APITLSKey = writeFile(credentials.Node.PrivateKey)
	startTask(t, func(ctx context.Context) error { return Run(ctx, env, config) })
	waitUntil(t, "the gateway is ready", env.IsReady)
	for _, scheme := range []string{"https://", "http://"} {
		client, err := apiclient.New(apiclient.Options{
			URLs: []string{scheme + config.APIListen}, Token: token, CAFile: writeFile(credentials.RootCertificate),
		})
		require.NoError(t, err)
		_, err = client.GetStatus(t.Context())
		require.Equal(t, scheme == "https://", err == nil, err)
		client.Close()
	}
}

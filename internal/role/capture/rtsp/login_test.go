package rtsp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/simulation/simulator"
	"github.com/faircam/faircam/internal/testutil/clocktest"
	"github.com/faircam/faircam/internal/testutil/knownbug"
)

func TestCameraIsReceivedSoonAfterItAcceptsLoginsAgain(t *testing.T) {
	const rejectionDuration, recoveryLimit = 40 * time.Second, 3 * time.Second
	clocktest.Run(t, func(t *testing.T) {
		server, options := startCamera(t, stream{}, behavior{Username: "operator", Password: "correct"})
		_, err := server.InjectFault(fault{Kind: simulator.FaultRejectAuth, Start: server.Now(), Duration: rejectionDuration},
			testCameraID)
		require.NoError(t, err)
		rejectionEnd, client := time.Now().Add(rejectionDuration), NewClient(options)
		time.Sleep(time.Second)
		defer client.Close()
		session, err := client.Dial(t.Context())
		for ; err != nil; session, err = client.Dial(t.Context()) {
			require.Less(t, time.Since(rejectionEnd), 2*maxAuthenticationBackoff, err)
			time.Sleep(100 * time.Millisecond)
		}
		session.Close()
		delay := time.Since(rejectionEnd)
		require.GreaterOrEqual(t, delay, time.Duration(0))
		knownbug.ExpectFailure(t, "login-backoff", func(t knownbug.T) { require.Less(t, delay, recoveryLimit) })
	})
}

// The operator changes the password in the cluster, and the camera accepts it acceptanceDelay later.
func TestChangedCredentialsRestartTheLoginBackoff(t *testing.T) {
	const changeTime = 3 * maxAuthenticationBackoff
	for _, acceptanceDelay := range []time.Duration{0, time.Second, 5 * time.Second} {
		clocktest.Run(t, func(t *testing.T) {
			server, options := startCamera(t, stream{}, behavior{Username: "operator", Password: "new"})
			_, err := server.InjectFault(
				fault{Kind: simulator.FaultRejectAuth, Start: server.Now(), Duration: changeTime + acceptanceDelay}, testCameraID)
			require.NoError(t, err)
			options.Password = "old"
			change, client := time.Now().Add(changeTime), NewClient(options)
			defer client.Close()
			session, err := client.Dial(t.Context())
			for ; err != nil; session, err = client.Dial(t.Context()) {
				require.Less(t, time.Since(change), 2*acceptanceDelay+time.Second, err)
				if time.Sleep(100 * time.Millisecond); time.Now().After(change) {
					client.SetCredentials("operator", "new")
				}
			}
			session.Close()
		})
	}
}

package install

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/enrollment"
)

func TestHostNameIsAdvertisedAndEveryListenerHasAnIPAddress(t *testing.T) {
	options := MachineOptions{Machine: "a", Address: "a.metro.example", BasePort: 7300}
	control := options.buildConfig(cluster.RoleControl, enrollment.Membership{})
	require.Subset(t, control, nodeConfig{
		"listen": "0.0.0.0:7300", "advertise": "a.metro.example:7300", "metrics-listen": "0.0.0.0:7301",
		"peer-listen": "0.0.0.0:7302", "peer-advertise": "a.metro.example:7302", "data-dir": "/var/lib/faircam/control",
	})
	require.Equal(t, "a.metro.example:7303", control.getReachableAddress("join-listen"))
	require.Equal(t, "https://a.metro.example:7343",
		options.buildConfig(cluster.RoleGateway, enrollment.Membership{}).getAPIURL())
}

func TestUnitRunsAnExecutableOutsideThePackage(t *testing.T) {
	require.Contains(t, Layout{}.buildUnitFiles("/opt/100% video/faircam")[unitTemplateName],
		`ExecStart="/opt/100%% video/faircam" node --config /etc/faircam/%i.yaml`)
}

func TestRepeatedJoinDropsNoSecondDocumentOfAConfiguration(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.yaml")
	require.NoError(t, os.WriteFile(path, []byte("name: a\n---\nfailure-domain: b\n"), 0o600))
	_, err := replaceValues(path, nodeConfig{"name": "b"})
	require.ErrorContains(t, err, "second document")
}

func TestCaptureUnitRunsTheHostedRoles(t *testing.T) {
	files := Layout{}.buildUnitFiles(packagedExecutable, "record")
	require.Equal(t, "[Service]\nEnvironment=FAIRCAM_WITH=/etc/faircam/record.yaml\n", files["faircam@capture.service.d/hosted.conf"])
	require.Contains(t, files["faircam@record.service.d/hosted.conf"], "RefuseManualStart=yes")
	require.Empty(t, files["faircam@detect.service.d/hosted.conf"])
}

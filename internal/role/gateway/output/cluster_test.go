package output_test

import (
	"bufio"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/subprocess"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/pki"
	"github.com/faircam/faircam/internal/testutil/clitest"
	"github.com/faircam/faircam/internal/testutil/mediatest"
)

const signingKey = "a test key with at least 24 bytes"

var secret = "whsec_" + base64.StdEncoding.EncodeToString([]byte(signingKey))

// receiver collects the alerts that an output delivers.
type receiver struct {
	t          *testing.T
	status     atomic.Int32 // of a webhook's replies
	messageIDs sync.Map     // by alert ID, of every attempt
	accepted   sync.Map     // alert ID to MQTT topic
}

func (r *receiver) addMessage(body []byte, topic string, isAccepted bool) {
	var message api.OutputMessage
	var alert api.Alert
	assert.NoError(r.t, json.Unmarshal(body, &message))
	assert.NoError(r.t, json.Unmarshal(message.Data, &alert))
	if message.Type == api.EventAlert {
		firstID, _ := r.messageIDs.LoadOrStore(alert.ID, message.ID)
		assert.Equal(r.t, firstID, message.ID)
	}
	if isAccepted {
		r.accepted.Store(alert.ID, topic)
	}
}

func (r *receiver) hasAlert(alert api.Alert) bool {
	_, found := r.accepted.Load(alert.ID)
	return found
}

func (r *receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return // the gateway was killed
	}
	mac := hmac.New(sha256.New, []byte(signingKey))
	mac.Write([]byte(request.Header.Get("webhook-id") + "." + request.Header.Get("webhook-timestamp") + "." +
		string(body)))
	assert.Equal(r.t, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)), request.Header.Get("webhook-signature"))
	status := int(r.status.Load())
	r.addMessage(body, "", status == http.StatusOK)
	writer.WriteHeader(status)
}

func addWebhook(t *testing.T, admin clitest.Shell, name string, status int32, flags ...string) *receiver {
	webhook := &receiver{t: t}
	webhook.status.Store(status)
	server := httptest.NewServer(webhook)
	t.Cleanup(server.Close)
	admin.Run(append([]string{"output", "add", name, server.URL, "--secret", secret}, flags...)...)
	return webhook
}

// waitForNewAlert returns all alerts once one has been captured after now.
func waitForNewAlert(t *testing.T, admin clitest.Shell) (alerts []api.Alert) {
	start := time.Now()
	clitest.WaitUntil(t, "an alert is raised", func() bool {
		alerts = clitest.RunJSON[[]api.Alert](admin, "alerts", "--limit", "0")
		return len(alerts) > 0 && alerts[len(alerts)-1].CaptureTime.After(start)
	})
	return alerts
}

func (r *receiver) waitForAlerts(alerts []api.Alert) {
	r.t.Helper()
	for _, alert := range alerts {
		clitest.WaitUntil(r.t, "alert "+alert.ID+" is delivered", func() bool { return r.hasAlert(alert) })
	}
}

func getOutput(admin clitest.Shell, name string) api.Output {
	outputs := clitest.RunJSON[[]api.Output](admin, "output", "list")
	return outputs[slices.IndexFunc(outputs, func(output api.Output) bool { return output.Name == name })]
}

func TestWebhookMissesNoAlertWhenGatewaysDie(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{
		Nodes: launcher.NodeCounts{Control: 1, Capture: 1, Record: 2, Detect: 1, Gateway: 2}.BuildSpecs(),
	})
	webhook := addWebhook(t, admin, "dispatch", http.StatusOK)
	admin.AddCameras("Harbor", "Harbor")
	webhook.waitForAlerts(waitForNewAlert(t, admin))

	// Every gateway dies with undelivered alerts, so only the checkpoint is left.
	webhook.status.Store(http.StatusServiceUnavailable)
	pending := waitForNewAlert(t, admin)
	gateways := started.ListNodes(cluster.RoleGateway)
	for _, gateway := range gateways {
		gateway.Kill()
	}
	webhook.status.Store(http.StatusOK)
	for _, gateway := range gateways {
		require.NoError(t, gateway.Start())
		require.NoError(t, gateway.WaitUntilReady(t.Context()))
	}
	webhook.waitForAlerts(pending)

	// The delivering gateway dies together with the only control node.
	webhook.status.Store(http.StatusServiceUnavailable)
	waitForNewAlert(t, admin)
	delivering := getOutput(admin, "dispatch").Gateway
	started.GetNode("control-0").Kill()
	started.GetNode(delivering).Kill()
	webhook.status.Store(http.StatusOK)
	webhook.waitForAlerts(waitForNewAlert(t, admin))
	require.NotEqual(t, delivering, getOutput(admin, "dispatch").Gateway)
}

func TestFailingReceiversDelayNoOther(t *testing.T) {
	t.Parallel()
	hung, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = hung.Close() }) // after the cluster stops, or its retries could reach the port's next user
	_, admin := clitest.StartCluster(t, launcher.Options{})
	require.Contains(t, admin.Run("output", "add", "hung-webhook", "http://user:hunter2@"+hung.Addr().String()), "whsec_")
	admin.Run("output", "add", "hung-broker", "mqtt://"+hung.Addr().String())
	addWebhook(t, admin, "rejecting", http.StatusUnprocessableEntity)
	addWebhook(t, admin, "moved", http.StatusNotFound)
	healthy := addWebhook(t, admin, "working", http.StatusOK)
	harbor := addWebhook(t, admin, "harbor", http.StatusOK, "--site", "Harbor")
	admin.AddCameras("Harbor", "Central")
	var alerts []api.Alert
	for !slices.ContainsFunc(alerts, func(alert api.Alert) bool {
		return alert.Site == "Central"
	}) || alerts[len(alerts)-1].Site != "Harbor" {
		alerts = waitForNewAlert(t, admin)
	}
	healthy.waitForAlerts(alerts)
	harbor.waitForAlerts(alerts[len(alerts)-1:])
	for _, alert := range alerts {
		require.Equal(t, alert.Site == "Harbor", harbor.hasAlert(alert))
	}
	clitest.WaitUntil(t, "rejected events are set aside", func() bool {
		return getOutput(admin, "rejecting").RejectedCount >= 2
	})
	require.Regexp(t, "moved .*FAILING since .*HTTP 404", admin.Run("output", "list"))
	require.Contains(t, admin.RunFailing("output", "test", "moved"), "HTTP 404")
	require.NotRegexp(t, "hunter2|whsec_", admin.Run("output", "list", "--json")+admin.Run("audit"))
	addWebhook(t, admin, "moved", http.StatusOK).waitForAlerts(alerts)
	admin.Run("output", "remove", "moved")
	require.Contains(t, admin.RunFailing("output", "test", "moved"), "does not exist")
}

func startProgram(t *testing.T, directory, name string, arguments ...string) (output io.Reader, stop func()) {
	mediatest.RequireProgram(t, name)
	command := exec.Command(name, arguments...)
	command.Dir = directory
	subprocess.BindToParent(command)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	t.Cleanup(stop)
	return output, stop
}

//nolint:misspell // The broker's name has a double t.
func TestMosquittoReceivesEveryAlertAcrossARestart(t *testing.T) {
	t.Parallel()
	mediatest.RequireProgram(t, "mosquitto_passwd")
	started, admin := clitest.StartCluster(t, launcher.Options{})
	address, err := started.ReserveAddress("broker")
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(address)
	require.NoError(t, exec.Command("mosquitto_passwd", "-b", "-c", admin.GetPath("passwords"), "metro", "hunter2").Run())
	tlsAddress, err := started.ReserveAddress("broker with TLS")
	require.NoError(t, err)
	credentials, err := pki.LoadCredentials(filepath.Join(filepath.Dir(started.CAFile), "credentials", "detect-0.json"))
	require.NoError(t, err)
	admin.WriteFile("tls.pem", credentials.Node.Certificate+credentials.Node.PrivateKey)
	admin.WriteFile("broker.conf", fmt.Sprintf("password_file passwords\npersistence true\nuser root\nlistener %s "+
		"%s\nlistener %s %[2]s\ncertfile tls.pem\nkeyfile tls.pem\n",
		port, host, strings.TrimPrefix(tlsAddress, host+":")))
	_, stopBroker := startProgram(t, admin.Directory, "mosquitto", "-c", "broker.conf")
	admin.Run("output", "add", "bus", "mqtt://metro:wrong@"+address+"/soc/video")
	clitest.WaitUntil(t, "the broker refuses the password", func() bool {
		return strings.Contains(strings.ToLower(admin.RunFailing("output", "test", "bus")), "not authorized")
	})
	admin.Run("output", "set", "bus", "mqtt://"+address+"/soc/video", "--password", "hunter2")

	admin.Run("output", "add", "secure", "mqtts://metro:hunter2@"+tlsAddress)
	require.Contains(t, admin.RunFailing("output", "test", "secure"), "unknown authority")
	admin.Run("output", "set", "secure", "mqtts://"+tlsAddress, "--receiver-ca", started.CAFile)
	admin.Run("output", "test", "secure")

	subscriber := &receiver{t: t}
	lines, _ := startProgram(t, admin.Directory, "mosquitto_sub", "-h", host, "-p", port, "-u", "metro", "-P", "hunter2",
		"-t", "soc/#", "-q", "1", "-c", "-i", "test", "-F", "%t|%p")
	go func() {
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			topic, body, _ := strings.Cut(scanner.Text(), "|")
			subscriber.addMessage([]byte(body), topic, true)
		}
	}()
	clitest.WaitUntil(t, "the subscriber gets a test message", func() bool {
		admin.Run("output", "test", "bus")
		return subscriber.hasAlert(api.Alert{})
	})
	admin.AddCameras("Line 1/2 #+", "Central")
	subscriber.waitForAlerts(waitForNewAlert(t, admin))
	stopBroker()
	waitForNewAlert(t, admin)
	startProgram(t, admin.Directory, "mosquitto", "-c", "broker.conf")
	alerts := waitForNewAlert(t, admin)
	subscriber.waitForAlerts(alerts)
	topic, _ := subscriber.accepted.Load(alerts[slices.IndexFunc(alerts, func(alert api.Alert) bool {
		return alert.Camera == clitest.FirstCamera
	})].ID)
	require.Equal(t, "soc/video/alert/Line 1%2F2 %23%2B/"+clitest.FirstCamera, topic)
}

// addSelectiveWebhook adds one that accepts every message except those of clitest.FirstCamera, for which it
// calls reply.
func addSelectiveWebhook(t *testing.T, admin clitest.Shell, name string, reply http.HandlerFunc) *receiver {
	webhook := &receiver{t: t}
	webhook.status.Store(http.StatusBadRequest)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if strings.Contains(string(body), `"camera":"`+clitest.FirstCamera+`"`) && webhook.status.Load() != http.StatusOK {
			reply(writer, request)
		} else if len(body) > 0 {
			webhook.addMessage(body, "", true)
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	admin.Run("output", "add", name, server.URL)
	return webhook
}

func TestWebhookThatIsSlowForOneCameraOrRefusesItDelaysNoOther(t *testing.T) {
	t.Parallel()
	_, admin := clitest.StartCluster(t, launcher.Options{})
	var deferredCount atomic.Int32
	refuse := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadRequest) }
	webhooks := []*receiver{
		addSelectiveWebhook(t, admin, "refusing", refuse), addSelectiveWebhook(t, admin, "dismissed", refuse),
		addSelectiveWebhook(t, admin, "slow", func(_ http.ResponseWriter, request *http.Request) {
			<-request.Context().Done()
		}),
		addSelectiveWebhook(t, admin, "deferring", func(writer http.ResponseWriter, _ *http.Request) {
			deferredCount.Add(1)
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusTooManyRequests)
		}),
	}
	admin.AddCameras("Harbor", "Harbor")
	isFaulty := func(alert api.Alert) bool { return alert.Camera == clitest.FirstCamera }
	var alerts []api.Alert
	for !slices.ContainsFunc(alerts, isFaulty) || isFaulty(alerts[len(alerts)-1]) {
		alerts = waitForNewAlert(t, admin)
	}
	for _, webhook := range webhooks {
		webhook.waitForAlerts(slices.DeleteFunc(slices.Clone(alerts), isFaulty))
	}
	require.EqualValues(t, 1, deferredCount.Load())
	require.Positive(t, getOutput(admin, "slow").PendingCount)

	hasProblem := func(name string) bool {
		return slices.ContainsFunc(clitest.RunJSON[api.Status](admin, "status").Problems, func(problem api.Health) bool {
			return problem.Kind == "output_refused" && strings.Contains(problem.Message, name)
		})
	}
	clitest.WaitUntil(t, "the refusals are reported", func() bool {
		return hasProblem("refusing") && hasProblem("dismissed")
	})
	require.Regexp(t, clitest.FirstCamera+" .*HTTP 400", admin.Run("output", "refusals", "refusing"))
	for index, command := range [][]string{{"retry", "refusing"}, {"dismiss", "dismissed"}} {
		webhooks[index].status.Store(http.StatusOK)
		clitest.WaitUntil(t, "no refusal remains", func() bool {
			if len(clitest.RunJSON[[]api.OutputRefusal](admin, "output", "refusals", command[1])) > 0 {
				admin.Run("output", command[0], command[1])
				time.Sleep(time.Second)
			}
			return !hasProblem(command[1])
		})
	}
	webhooks[0].waitForAlerts(alerts)
}

//nolint:misspell // The broker's name has a double t.
func TestAlertThatTheBrokerDeniesIsDeliveredOnceItIsAllowed(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	address, err := started.ReserveAddress("broker")
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(address)
	admin.WriteFile("broker.conf",
		fmt.Sprintf("allow_anonymous true\nacl_file acl\npersistence true\nuser root\nlistener %s %s\n", port, host))
	admin.WriteFile("acl", "topic read #\ntopic write faircam/status\n")
	_, stopBroker := startProgram(t, admin.Directory, "mosquitto", "-c", "broker.conf")
	admin.Run("output", "add", "bus", "mqtt://"+address)
	readStatus := func() string {
		output, _ := exec.Command("mosquitto_sub", "-h", host, "-p", port, "-t", "faircam/status", "-C", "1", "-W",
			"1").Output()
		return string(output)
	}
	clitest.WaitUntil(t, "the output is online before any event", func() bool {
		return strings.Contains(readStatus(), `"online":true`)
	})
	admin.AddCameras("Harbor", "Harbor")
	alerts := waitForNewAlert(t, admin)
	clitest.WaitUntil(t, "the denial is reported", func() bool {
		output := getOutput(admin, "bus")
		return output.FailingSince != nil && strings.Contains(output.LastError, "not authorized")
	})
	output := getOutput(admin, "bus")
	require.Equal(t, []any{uint64(0), "MQTT 5"}, []any{output.DeliveredCount, output.Protocol})

	stopBroker()
	admin.WriteFile("acl", "topic readwrite #\n")
	startProgram(t, admin.Directory, "mosquitto", "-c", "broker.conf")
	clitest.WaitUntil(t, "the denied alerts are delivered", func() bool {
		return getOutput(admin, "bus").DeliveredCount >= uint64(len(alerts))
	})
	started.GetNode("gateway-0").Kill()
	clitest.WaitUntil(t, "the broker publishes the last will", func() bool {
		return strings.Contains(readStatus(), `"online":false`)
	})
}

//nolint:misspell // The broker's name has a double t.
func TestBrokerWithoutRetainedMessagesGetsAlerts(t *testing.T) {
	t.Parallel()
	started, admin := clitest.StartCluster(t, launcher.Options{})
	address, err := started.ReserveAddress("broker")
	require.NoError(t, err)
	host, port, _ := net.SplitHostPort(address)
	admin.WriteFile("broker.conf",
		fmt.Sprintf("allow_anonymous true\nretain_available false\nuser root\nlistener %s %s\n", port, host))
	startProgram(t, admin.Directory, "mosquitto", "-c", "broker.conf")
	admin.Run("output", "add", "bus", "mqtt://"+address)
	admin.AddCameras("Harbor")
	clitest.WaitUntil(t, "an alert is delivered", func() bool { return getOutput(admin, "bus").DeliveredCount > 0 })
}

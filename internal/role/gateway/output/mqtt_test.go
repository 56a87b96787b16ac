package output

import (
	"encoding/json"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

// serveVersion311 is a broker that refuses other versions as section 3.1.2.2 of MQTT 3.1.1 requires.
func serveVersion311(socket net.Conn, sendsRefusal bool, publications chan<- publication) {
	defer socket.Close()
	for {
		packet, err := packets.ReadPacket(socket)
		request, isConnect := packet.(*packets.ConnectPacket)
		if isConnect && request.ProtocolVersion != protocolVersion311 && sendsRefusal {
			_, _ = socket.Write([]byte{0x20, 2, 0, unacceptableVersion311})
		}
		if err != nil || isConnect && request.ProtocolVersion != protocolVersion311 {
			return
		}
		if isConnect {
			publications <- publication{topic: "will " + request.WillTopic, payload: request.WillMessage}
			_ = packets.NewControlPacket(packets.Connack).Write(socket)
		} else if published, ok := packet.(*packets.PublishPacket); ok {
			publications <- publication{topic: published.TopicName, payload: published.Payload}
			reply := packets.NewControlPacket(packets.Puback).(*packets.PubackPacket)
			reply.MessageID = published.MessageID
			_ = reply.Write(socket)
		}
	}
}

// startBrokerSender returns a sender to a broker of its own, and the wills and messages that the broker receives.
func startBrokerSender(t *testing.T, stored definition, sendsRefusal bool) (*brokerSender, <-chan publication) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	publications := make(chan publication, 3)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveVersion311(socket, sendsRefusal, publications)
		}
	}()
	broker := newBrokerSender(stored, &url.URL{Scheme: "mqtt", Host: listener.Addr().String()})
	t.Cleanup(broker.close)
	return broker, publications
}

func TestEachConnectionHasItsOwnWillDatedAfterItsOnlineStatus(t *testing.T) {
	broker, publications := startBrokerSender(t, definition{ID: "id"}, true)
	messageIDs := map[string]bool{}
	for range 2 {
		require.NoError(t, broker.connect(t.Context()))
		var will, online api.OutputMessage
		require.NoError(t, json.Unmarshal((<-publications).payload, &will))
		require.NoError(t, json.Unmarshal((<-publications).payload, &online))
		require.GreaterOrEqual(t, will.Time.Sub(online.Time), time.Millisecond)
		messageIDs[will.ID], messageIDs[online.ID] = true, true
		broker.getOpenConnection().close()
	}
	require.Len(t, messageIDs, 4)
}

func TestBrokerWithoutVersion5StillReceivesMessages(t *testing.T) {
	for _, sendsRefusal := range []bool{true, false} {
		broker, publications := startBrokerSender(t, definition{ID: "id"}, sendsRefusal)
		require.NoError(t, broker.sendMessage(t.Context(), message{eventType: "alert", site: "east", camera: "a"}))
		require.Equal(t, "MQTT 3.1.1", broker.getProtocol())
		require.Equal(t, []string{"will faircam/status", "faircam/status", "faircam/alert/east/a"},
			[]string{(<-publications).topic, (<-publications).topic, (<-publications).topic})
	}
}

func TestTopicKeepsEmptySiteLevel(t *testing.T) {
	broker := &brokerSender{topicPrefix: defaultTopicPrefix}
	require.Equal(t, "faircam/alert//c1", broker.buildTopic(message{eventType: "alert", camera: "c1"}))
}

func TestOutputWithNamedStatusLeavesTheSharedTopicAlone(t *testing.T) {
	broker, publications := startBrokerSender(t, definition{ID: "id", Name: "east", HasNamedStatus: true}, true)
	require.NoError(t, broker.connect(t.Context()))
	will, online := <-publications, <-publications
	require.Equal(t, []string{"will faircam/output_status/east", "faircam/output_status/east"}, []string{will.topic, online.topic})
	require.Contains(t, string(will.payload), `"type":"output_status"`)
}

func TestOnlyOneOutputGetsTheStatusTopicOfABrokerAndPrefix(t *testing.T) {
	first := definition{Spec: api.OutputSpec{URL: "mqtt://broker"}}
	named, webhook := definition{Spec: first.Spec, HasNamedStatus: true}, definition{Spec: api.OutputSpec{URL: "http://broker"}}
	for target, expected := range map[string]bool{
		"mqtt://broker": true, "mqtt://Broker:1883/faircam/": true,
		"mqtt://broker/other": false, "mqtt://broker:1884": false, "mqtt://other": false, "http://broker": false,
	} {
		require.Equal(t, expected, needsNamedStatus(definition{}, api.OutputSpec{URL: target}, []definition{first, webhook}), target)
	}
	require.False(t, needsNamedStatus(first, first.Spec, []definition{first, named}))
	require.True(t, needsNamedStatus(named, first.Spec, []definition{first, named}))
	require.True(t, needsNamedStatus(named, first.Spec, []definition{named}), "the first output was removed")
	require.False(t, needsNamedStatus(named, api.OutputSpec{URL: "mqtt://broker/other"}, []definition{first, named}))
	require.False(t, needsNamedStatus(named, webhook.Spec, []definition{first, named}))
}

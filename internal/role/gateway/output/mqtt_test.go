package output

import (
	"net"
	"net/url"
	"testing"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/api"
)

// serveVersion311 is a broker that refuses other versions as section 3.1.2.2 of MQTT 3.1.1 requires.
func serveVersion311(socket net.Conn, sendsRefusal bool, topics chan<- string) {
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
			topics <- "will " + request.WillTopic
			_ = packets.NewControlPacket(packets.Connack).Write(socket)
		} else if published, ok := packet.(*packets.PublishPacket); ok {
			topics <- published.TopicName
			reply := packets.NewControlPacket(packets.Puback).(*packets.PubackPacket)
			reply.MessageID = published.MessageID
			_ = reply.Write(socket)
		}
	}
}

func TestBrokerWithoutVersion5StillReceivesMessages(t *testing.T) {
	for _, sendsRefusal := range []bool{true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		topics := make(chan string, 3)
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				go serveVersion311(socket, sendsRefusal, topics)
			}
		}()
		broker := newBrokerSender(api.OutputSpec{}, &url.URL{Scheme: "mqtt", Host: listener.Addr().String()}, "id")
		defer broker.close()
		require.NoError(t, broker.sendMessage(t.Context(), message{eventType: "alert", site: "east", camera: "a"}))
		require.Equal(t, "MQTT 3.1.1", broker.getProtocol())
		require.Equal(t, []string{"will faircam/status", "faircam/status", "faircam/alert/east/a"},
			[]string{<-topics, <-topics, <-topics})
	}
}

func TestTopicKeepsEmptySiteLevel(t *testing.T) {
	broker := &brokerSender{topicPrefix: defaultTopicPrefix}
	require.Equal(t, "faircam/alert//c1", broker.buildTopic(message{eventType: "alert", camera: "c1"}))
}

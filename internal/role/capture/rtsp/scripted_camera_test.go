package rtsp

import (
	"bufio"
	"cmp"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	scriptedSSRC          = 0x1234
	scriptedFrameInterval = 40 * time.Millisecond
)

// Parameter sets that are only well-formed enough to be stored.
var (
	scriptedH264Sets = [][]byte{{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x7b, 0x01, 0x10}, {0x68, 0xce, 0x0f, 0xc8}}
	scriptedH265Sets = [][]byte{{0x40, 1, 0x0c, 1}, {0x42, 1, 1, 1, 0x60, 0}, {0x44, 1, 0xc1, 0x72}}
)

// scriptedCamera shares no code with the simulator or the client. Each slice ends with the index of its frame.
type scriptedCamera struct {
	// encoding is the value of a=rtpmap, and ticksPerFrame the true step of the timestamps.
	encoding      string
	ticksPerFrame uint32
	challenge     string // of WWW-Authenticate; the camera accepts only MD5
	transport     string // appended to the response to SETUP
	describeDelay time.Duration
	refusesTCP    bool
	// A camera with an incompletePlayStatus has three tracks. Unless all are set up, it answers PLAY so and sends nothing.
	incompletePlayStatus int
	// A session of a camera with needsReports ends 10 s after the latest receiver report.
	needsReports, closesOnGetParameter bool
	// buildUnits replaces the NAL units of a frame, and afterFrame sends more after it.
	buildUnits func(index int) [][]byte
	afterFrame func(session *scriptedSession, index int)
	// dropPacket is for UDP, where the camera also swaps neighboring packets.
	dropPacket func(sequence uint16) bool

	sessionCount, answerCount atomic.Int32
}

type scriptedSession struct {
	*scriptedCamera
	conn       net.Conn
	datagrams  net.Conn
	swapped    []byte
	ssrc       uint32
	sequence   uint16
	reportedAt atomic.Int64
	setupCount int
}

func (c *scriptedCamera) serve(listener net.Listener) {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		sessions.Go(func() { (&scriptedSession{scriptedCamera: c, conn: conn, ssrc: scriptedSSRC}).serveRequests() })
	}
}

func (s *scriptedSession) serveRequests() {
	var player sync.WaitGroup
	defer player.Wait()
	defer s.conn.Close()
	input := bufio.NewReader(s.conn)
	for {
		if start, err := input.Peek(4); err == nil && start[0] == '$' {
			_, _ = io.CopyN(io.Discard, input, 4+int64(binary.BigEndian.Uint16(start[2:])))
			s.reportedAt.Store(time.Now().UnixNano())
			continue
		}
		line, _ := textproto.NewReader(input).ReadLine()
		header, err := textproto.NewReader(input).ReadMIMEHeader()
		fields := strings.Fields(line)
		if err != nil || len(fields) < 3 || fields[0] == "TEARDOWN" || fields[0] == "GET_PARAMETER" &&
			s.closesOnGetParameter {
			return
		}
		if line == "RTSP/1.0 200 OK" {
			s.answerCount.Add(1)
			continue
		}
		status, rest := s.answerRequest(fields[0], fields[1], header)
		_, _ = fmt.Fprintf(s.conn, "RTSP/1.0 %d X\r\nCSeq: %s\r\n%s", status, header.Get("CSeq"), cmp.Or(rest, "\r\n"))
		if fields[0] == "PLAY" && status == 200 && !s.lacksTracks() {
			player.Go(s.sendFrames)
		}
	}
}

func (s *scriptedSession) lacksTracks() bool { return s.incompletePlayStatus != 0 && s.setupCount < 3 }

func (s *scriptedSession) answerRequest(method, uri string, header textproto.MIMEHeader) (status int, rest string) {
	hash := func(text string) string { return fmt.Sprintf("%x", md5.Sum([]byte(text))) }
	switch transport := header.Get("Transport"); {
	case s.challenge != "" && !strings.Contains(header.Get("Authorization"),
		hash(hash("user:r:secret")+":n:"+hash(method+":"+uri))):
		return 401, "WWW-Authenticate: " + s.challenge + "\r\n\r\n"
	case method == "DESCRIBE":
		time.Sleep(s.describeDelay)
		description := "v=0\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 " + cmp.Or(s.encoding, "H264/90000") + "\r\n"
		if s.incompletePlayStatus != 0 {
			description += "a=control:v\r\nm=audio 0 RTP/AVP 8\r\na=control:a\r\nm=application 0 RTP/AVP 107\r\na=control:m\r\n"
		}
		return 200, fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(description), description)
	case method == "SETUP" && s.refusesTCP && strings.Contains(transport, "TCP"):
		return 461, ""
	case method == "PLAY" && s.lacksTracks():
		return s.incompletePlayStatus, ""
	case method == "SETUP":
		s.setupCount++
		if _, ports, isUDP := strings.Cut(transport, "client_port="); isUDP {
			s.datagrams, _ = net.Dial("udp", "127.0.0.1:"+strings.Split(ports, "-")[0])
			transport += fmt.Sprintf(";server_port=%d", s.datagrams.LocalAddr().(*net.UDPAddr).Port)
		}
		return 200, "Session: 1;timeout=10\r\nTransport: " + transport + s.transport + "\r\n\r\n"
	default:
		return 200, "Public: OPTIONS, DESCRIBE, SETUP, PLAY\r\n\r\n"
	}
}

func buildSlice(index int, header ...byte) []byte {
	return binary.BigEndian.AppendUint32(append(header, 0xc0, 0x55), uint32(index))
}

func buildH264Units(index int) [][]byte {
	if index%25 == 0 {
		return append(slices.Clone(scriptedH264Sets), buildSlice(index, 0x65))
	}
	return [][]byte{buildSlice(index, 0x41)}
}

func (s *scriptedSession) sendFrames() {
	s.sessionCount.Add(1)
	s.reportedAt.Store(time.Now().UnixNano())
	defer s.conn.Close()
	if s.datagrams != nil {
		defer s.datagrams.Close()
	}
	start, buildUnits := time.Now(), s.buildUnits
	if buildUnits == nil {
		buildUnits = buildH264Units
	}
	for index := 0; !s.needsReports || time.Since(time.Unix(0, s.reportedAt.Load())) < 10*time.Second; index++ {
		time.Sleep(time.Until(start.Add(time.Duration(index) * scriptedFrameInterval)))
		units := buildUnits(index)
		for unitIndex, unit := range units {
			s.sendPacket(index, unitIndex == len(units)-1, unit)
		}
		if s.afterFrame != nil {
			s.afterFrame(s, index)
		}
		if _, err := s.conn.Write([]byte("\n")); err != nil {
			return
		}
	}
}

func (s *scriptedSession) sendPacket(frameIndex int, marker bool, payload []byte) {
	s.sequence++
	packet := encodePacket(s.ssrc, s.sequence, uint32(frameIndex)*cmp.Or(s.ticksPerFrame, 3600), marker, payload)
	switch {
	case s.datagrams == nil:
		_, _ = s.conn.Write(packet)
	case s.dropPacket != nil && s.dropPacket(s.sequence):
	case !marker && s.sequence > 1 && s.swapped == nil:
		s.swapped = packet[4:]
	default:
		_, _ = s.datagrams.Write(packet[4:])
		if s.swapped != nil {
			_, _ = s.datagrams.Write(s.swapped)
		}
		s.swapped = nil
	}
}

func encodePacket(ssrc uint32, sequence uint16, timestamp uint32, marker bool, payload []byte) []byte {
	packet := append(binary.BigEndian.AppendUint16([]byte{'$', 0}, uint16(12+len(payload))), 0x80, 96)
	if marker {
		packet[len(packet)-1] |= 0x80
	}
	packet = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(packet, sequence), timestamp)
	return append(binary.BigEndian.AppendUint32(packet, ssrc), payload...)
}

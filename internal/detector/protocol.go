package detector

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
)

// Protocol connects a capture node to one detection method of a detect node. The capture node sends
// KindHello, waits for a Reply, and then keeps at most Reply.Window requests unanswered.
const Protocol rpc.Protocol = "detect/1"

// Frame kinds of Protocol.
const (
	KindHello   byte = 1 // the cluster.Detector's name
	KindRequest byte = 2 // header size (4 bytes, big-endian), a RequestHeader in CBOR, the analysis frame
	KindReply   byte = 3 // a Reply in CBOR
)

// RequestHeader precedes an analysis frame.
type RequestHeader struct {
	ID     uint64 `cbor:"1,keyasint"`
	Camera string `cbor:"2,keyasint"`
	// DemandFPS is the rate that the sender's cameras are due from this connection.
	DemandFPS float64                  `cbor:"4,keyasint,omitempty"`
	Zones     []cluster.Zone           `cbor:"5,keyasint,omitempty"`
	Options   cluster.DetectionOptions `cbor:"6,keyasint,omitzero"`
	// HasNext means that the same write holds another request, which can join this one's batch.
	HasNext bool `cbor:"7,keyasint,omitempty"`
	// IsMosaic is that of Input. It is set only after a Reply with TakesMosaics.
	IsMosaic bool `cbor:"8,keyasint,omitempty"`
	// FillTime, up to MaxFillTime, is how long the frame may wait for others to join its batch. A sender that is short of
	// CPU sets it: at the sampling floor each batch would have one frame, and detection would cost nearly as much as before.
	FillTime time.Duration `cbor:"20,keyasint,omitempty"`
}

// MaxFillTime bounds RequestHeader.FillTime.
const MaxFillTime = 150 * time.Millisecond

// Request is one analysis frame.
type Request struct {
	Header RequestHeader
	Data   []byte
}

// Reply carries results and the connection's credit.
type Reply struct {
	Results []FrameResult `cbor:"1,keyasint,omitempty"`
	// Window is the number of requests that may be unanswered. When it is zero, Refusal says why.
	Window      int    `cbor:"2,keyasint"`
	Refusal     string `cbor:"3,keyasint,omitempty"`
	WorkerCount int    `cbor:"4,keyasint"`
	// Saturated means that recent batches were mostly full, or that their frames waited for others.
	Saturated bool `cbor:"5,keyasint,omitempty"`
	// PictureBounds and TakesMosaics are a PictureDetector's PictureFormat.
	PictureBounds [2]int `cbor:"6,keyasint,omitzero"`
	TakesMosaics  bool   `cbor:"7,keyasint,omitempty"`
}

// FrameResult answers one request.
type FrameResult struct {
	ID         uint64      `cbor:"1,keyasint"`
	Detections []Detection `cbor:"2,keyasint,omitempty"`
	Error      string      `cbor:"3,keyasint,omitempty"`
}

// WriteRequests sends analysis frames in one write.
func WriteRequests(conn *rpc.FrameConn, requests ...Request) error {
	var payloads []rpc.Payload
	for index, request := range requests {
		request.Header.HasNext = index < len(requests)-1
		if conn.Peer().IsLocal {
			if err := conn.WriteLocalFrame(KindRequest, request.Header, request.Data); err != nil {
				return err
			}
			continue
		}
		encoded, err := cbor.Marshal(&request.Header)
		if err != nil {
			return err
		}
		payloads = append(payloads, rpc.Payload{binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, request.Data})
	}
	return conn.WriteFrames(KindRequest, payloads)
}

// ReadRequest receives a request. Its Data is a part of buffer, which the caller releases.
func ReadRequest(conn *rpc.FrameConn) (request Request, buffer *bufferpool.Buffer, err error) {
	kind, buffer, err := conn.ReadFrame()
	if err != nil {
		return request, nil, err
	}
	if kind != KindRequest {
		return request, nil, fmt.Errorf("detection frame kind is %d, expected %d", kind, KindRequest)
	}
	if header, isLocal := conn.GetLocalValue().(RequestHeader); isLocal {
		return Request{header, buffer.Bytes}, buffer, nil
	}
	request.Header, request.Data, err = ParseRequest(buffer.Bytes)
	return request, buffer, err
}

// ParseRequest splits the payload of a KindRequest frame. data aliases payload.
func ParseRequest(payload []byte) (header RequestHeader, data []byte, err error) {
	if len(payload) < 4 || uint64(binary.BigEndian.Uint32(payload)) > uint64(len(payload)-4) {
		return header, nil, errors.New("detection request is shorter than its header")
	}
	end := 4 + binary.BigEndian.Uint32(payload)
	err = cbor.Unmarshal(payload[4:end], &header)
	return header, payload[end:], err
}

// WriteReply sends a reply, whose Results then belong to the receiver.
func WriteReply(conn *rpc.FrameConn, reply *Reply) error {
	if conn.Peer().IsLocal {
		return conn.WriteLocalFrame(KindReply, *reply, nil)
	}
	encoded, err := cbor.Marshal(reply)
	if err != nil {
		return err
	}
	return conn.WriteFrame(KindReply, encoded)
}

// ReadReply receives a reply.
func ReadReply(conn *rpc.FrameConn) (reply Reply, err error) {
	kind, payload, err := conn.ReadFrame()
	if err != nil {
		return reply, err
	}
	defer payload.Release()
	if kind != KindReply {
		return reply, fmt.Errorf("detection frame kind is %d, expected %d", kind, KindReply)
	}
	if local, isLocal := conn.GetLocalValue().(Reply); isLocal {
		return local, nil
	}
	var decoded Reply
	err = cbor.Unmarshal(payload.Bytes, &decoded)
	return decoded, err
}

// FaultName is the injectable fault of detect nodes. Its parameters are a Fault.
const FaultName = "detector"

// Fault degrades every batch of a detect node. The zero value clears it.
type Fault struct {
	Slowdown float64 `cbor:"Slowdown"` // factor on the duration of a batch
	Hang     bool    `cbor:"Hang"`     // batches do not finish, while heartbeats continue
	Crash    bool    `cbor:"Crash"`    // the process exits during its next batch
}

// MaxBatchSize is the largest number of frames in a detection batch.
const MaxBatchSize = 8

// CheckModel runs a model once on a detect node. It answers with the reason why that has failed, or with "".
const CheckModel rpc.Method[ModelCheck, string] = "detect.v1/CheckModel"

// ModelCheck is an ONNX file.
type ModelCheck struct {
	Layout cluster.ModelLayout `cbor:"1,keyasint"`
	Data   []byte              `cbor:"2,keyasint"`
}

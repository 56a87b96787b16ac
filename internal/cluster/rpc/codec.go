package rpc

import "github.com/fxamacker/cbor/v2"

// MaxMessageSize is the largest encoded request, response or stream item, in bytes.
const MaxMessageSize = 64 << 20

// The options are constant and valid, so DecMode cannot fail.
var decoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 22, MaxMapPairs: 1 << 22,
	UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// cborCodec implements gRPC's encoding.Codec.
type cborCodec struct{}

func (cborCodec) Name() string                           { return "cbor" }
func (cborCodec) Marshal(value any) ([]byte, error)      { return cbor.Marshal(value) }
func (cborCodec) Unmarshal(data []byte, value any) error { return decoder.Unmarshal(data, value) }

package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/klauspost/compress/s2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
)

const compressorName = "s2"

func init() { encoding.RegisterCompressor(compressor{}) }

// CompressReplies compresses the items that the handler with ctx sends, unless its caller is of a release that cannot read them.
func CompressReplies(ctx context.Context) { _ = grpc.SetSendCompressor(ctx, compressorName) }

// EncodeCompressed returns a message that a handler can send to many callers.
func EncodeCompressed(value any) ([]byte, error) {
	encoded, err := cborCodec{}.Marshal(value)
	return s2.EncodeBetter(nil, encoded), err
}

// DecodeCompressed reads a result of EncodeCompressed.
func DecodeCompressed(data []byte, value any) error {
	encoded, err := decompress(data)
	if err != nil {
		return err
	}
	return cborCodec{}.Unmarshal(encoded, value)
}

func decompress(data []byte) ([]byte, error) {
	if size, _ := s2.DecodedLen(data); size > MaxMessageSize { // Decode reports a malformed length.
		return nil, fmt.Errorf("a compressed message has %d bytes, above the limit of %d", size, MaxMessageSize)
	}
	return s2.Decode(nil, data)
}

// compressor implements gRPC's encoding.Compressor.
type compressor struct{}

func (compressor) Name() string { return compressorName }

func (compressor) Compress(output io.Writer) (io.WriteCloser, error) {
	return &messageCompressor{output: output}, nil
}

func (compressor) Decompress(input io.Reader) (io.Reader, error) {
	data, err := io.ReadAll(input)
	if err == nil {
		data, err = decompress(data)
	}
	return bytes.NewReader(data), err
}

type messageCompressor struct {
	bytes.Buffer
	output io.Writer
}

func (c *messageCompressor) Close() error {
	_, err := c.output.Write(s2.EncodeBetter(nil, c.Bytes()))
	return err
}

package transport

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/media/segment"
	"github.com/faircam/faircam/internal/testutil/videologtest"
	"github.com/faircam/faircam/internal/videolog/protocol"
)

type immediateStore struct{ videologtest.Store }

func (s *immediateStore) Append(stored segment.Segment, done func(error)) {
	s.Insert(stored)
	done(nil)
}

// FuzzParseFrame checks that any frame is either rejected or answered once for each request.
func FuzzParseFrame(f *testing.F) {
	valid := videologtest.BuildSegment("a", clock.Interval{Start: 1, End: 2}, []byte("video"))
	valid.Epoch, valid.Sequence = 1, 1
	for kind := protocol.KindPing; kind <= protocol.KindGetFence; kind++ {
		encoded, err := cbor.Marshal(message[protocol.Request]{
			ID: 7, Value: protocol.Request{Kind: kind, Camera: "a", Epoch: 1, Incarnation: 1, Unfenced: true},
		})
		require.NoError(f, err)
		payload := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
		f.Add(frameWithoutSegment, payload)
		f.Add(frameWithSegment, slices.Concat(payload, segment.AppendHeader(nil, valid.Header), valid.Body.Bytes))
	}
	cipher, err := segment.NewCipher(make([]byte, segment.KeySize))
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		_, _, _ = parseFrame[protocol.Response](kind, bufferpool.Copy(payload), nil)
		messages, attached, err := parseFrame[protocol.Request](kind, bufferpool.Copy(payload), nil)
		if err != nil {
			return
		}
		require.Equal(t, kind == frameWithSegment, attached.Body != nil)
		messages[len(messages)-1].Value.Segment = attached
		replica := protocol.NewReplica(protocol.ReplicaConfig{
			Store: &immediateStore{}, Cipher: cipher, Incarnation: 1, GetUptime: func() time.Duration { return 0 },
		})
		replyCount := 0
		for _, received := range messages {
			replica.Handle(t.Context(), received.Value, func(protocol.Response) { replyCount++ })
		}
		require.Equal(t, len(messages), replyCount)
	})
}

func TestListedRunsSurvivePacking(t *testing.T) {
	store := &immediateStore{}
	var expected []segment.Run
	for index, start := range []clock.Time{1, 1 << 60} {
		stored := videologtest.BuildSegment("a", clock.Interval{Start: start, End: start + 9}, []byte("video"))
		stored.Epoch, stored.Sequence = 7, uint64(index)<<40+3
		expected = append(expected, stored.Run())
		store.Insert(stored)
	}
	replica := protocol.NewReplica(protocol.ReplicaConfig{Store: store, Incarnation: 1})
	request := protocol.Request{
		Kind: protocol.KindList, Camera: "a", Epoch: 7, Interval: clock.Interval{End: clock.MaxTime}, RunLimit: 10,
	}
	var sent, received protocol.Response
	replica.Handle(t.Context(), request, func(response protocol.Response) { sent = response })
	encoded, err := cbor.Marshal(sent)
	require.NoError(t, err)
	require.NoError(t, decoder.Unmarshal(encoded, &received))
	require.Equal(t, protocol.PackedRuns(expected), received.PackedRuns)
	require.ErrorContains(t, new(protocol.PackedRuns).UnmarshalBinary(make([]byte, 37)), "37 bytes")
}

package cluster

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/fxamacker/cbor/v2"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// minPackedEpochCount is the length of the shortest history that is worth packing.
	minPackedEpochCount = 8
	// A packed epoch starts with these flags and its Format above them. isEscaped replaces all the rest with CBOR.
	isEscaped, isImport, isPlanned, isCoded, formatShift = 1, 2, 4, 8, 4
)

// EpochPacker stores the final epochs of cameras in a fifth of their memory, without pointers. The bytes never leave the
// process. The zero value is ready, and is safe for concurrent use.
type EpochPacker struct {
	mutex   sync.Mutex
	indexes map[string]int
	// texts has the node names and move reasons. It only grows.
	texts atomic.Pointer[[]string]
}

// packedEpochs are the leading epochs of a camera.
type packedEpochs struct {
	packer *EpochPacker
	count  int
	data   []byte
	// expanded lets the readers of a camera share one copy until the next garbage collection.
	expanded atomic.Pointer[weak.Pointer[[]Epoch]]
}

// PackCamera returns camera with only the end of its Epochs: those that can change, the latest and at least two. Expand
// restores the others.
func (p *EpochPacker) PackCamera(camera *Camera) *Camera {
	latest, _ := camera.GetLatestEpoch()
	count := 0
	for count < len(camera.Epochs)-2 && camera.Epochs[count].IsFinal() && camera.Epochs[count].Number != latest.Number {
		count++
	}
	if count < minPackedEpochCount || camera.packed != nil {
		return camera
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var data []byte
	for index := range count {
		data = p.appendEpoch(data, &camera.Epochs[index], getPredecessor(camera.Epochs, index))
	}
	head := *camera
	head.Epochs, head.packed = slices.Clone(camera.Epochs[count:]), &packedEpochs{packer: p, count: count, data: slices.Clone(data)}
	CompactEpochs(head.Epochs)
	return &head
}

// Expand returns the camera with all its Epochs. Only the result of EpochPacker.PackCamera lacks any.
func (c *Camera) Expand() *Camera {
	if c.packed == nil {
		return c
	}
	var epochs *[]Epoch
	if shared := c.packed.expanded.Load(); shared != nil {
		epochs = shared.Value()
	}
	if epochs == nil {
		epochs = new(append(c.packed.decodeEpochs(len(c.Epochs)), c.Epochs...))
		c.packed.expanded.Store(new(weak.Make(epochs)))
	}
	whole := *c
	whole.Epochs, whole.packed = *epochs, nil
	return &whole
}

var noEpoch = &Epoch{}

func getPredecessor(epochs []Epoch, index int) *Epoch {
	if index == 0 {
		return noEpoch
	}
	return &epochs[index-1]
}

func (p *EpochPacker) getTextIndex(text string) int64 {
	index, exists := p.indexes[text]
	if !exists {
		if p.indexes == nil {
			p.indexes = map[string]int{}
			p.texts.Store(new([]string))
		}
		index = len(p.indexes)
		p.indexes[text] = index
		p.texts.Store(new(append(*p.texts.Load(), text)))
	}
	return int64(index)
}

// appendEpoch escapes an epoch that has any other field than the usual ones.
func (p *EpochPacker) appendEpoch(data []byte, epoch, previous *Epoch) []byte {
	seal, flags := epoch.Seal, int64(epoch.Format)<<formatShift
	usual := Epoch{
		Number: epoch.Number, Import: epoch.Import, IsPlanned: epoch.IsPlanned, Format: epoch.Format, MoveReason: epoch.MoveReason,
		Owner: epoch.Owner, Nodeset: epoch.Nodeset, OpenedAt: epoch.OpenedAt, Domains: epoch.Domains, Parity: epoch.Parity,
		Seal: &Seal{LastSequence: seal.LastSequence, Start: seal.Start, End: seal.End, SealedAt: seal.SealedAt},
	}
	if !usual.isEqual(epoch) {
		encoded, _ := cbor.Marshal(epoch) // It was decoded from CBOR.
		return append(binary.AppendVarint(data, isEscaped), encoded...)
	}
	if epoch.Import {
		flags |= isImport
	}
	if epoch.IsPlanned {
		flags |= isPlanned
	}
	if epoch.Parity != nil {
		flags |= isCoded
	}
	for _, value := range [...]int64{
		flags, int64(epoch.Number - previous.Number), p.getTextIndex(string(epoch.MoveReason)), p.getTextIndex(epoch.Owner),
		int64(epoch.OpenedAt - previous.OpenedAt), int64(seal.LastSequence), int64(seal.Start - epoch.OpenedAt),
		int64(seal.End - seal.Start), int64(seal.SealedAt - seal.End), int64(len(epoch.Nodeset)),
	} {
		data = binary.AppendVarint(data, value)
	}
	for _, member := range epoch.Nodeset {
		data = binary.AppendVarint(data, p.getTextIndex(member))
	}
	if group := epoch.Parity; group != nil {
		for _, value := range [...]int64{p.getTextIndex(group.Encoder), p.getTextIndex(group.Partner), int64(group.ColumnCount), int64(group.Window)} {
			data = binary.AppendVarint(data, value)
		}
	}
	return append(binary.AppendVarint(data, int64(len(epoch.Domains))), epoch.Domains...)
}

// decodeEpochs returns a slice with room for spareCount more.
func (p *packedEpochs) decodeEpochs(spareCount int) []Epoch {
	epochs, seals, data := make([]Epoch, p.count, p.count+spareCount), make([]Seal, p.count), p.data
	texts, members := p.packer.texts.Load(), make([]string, 0, p.count*2*WriteCopyCount)
	readValue := func() int64 {
		value, size := binary.Varint(data)
		data = data[size:]
		return value
	}
	for index := range epochs {
		epoch, seal, previous, flags := &epochs[index], &seals[index], getPredecessor(epochs, index), readValue()
		if flags&isEscaped != 0 {
			data, _ = escapeDecoder.UnmarshalFirst(data, epoch) // appendEpoch has encoded it.
			continue
		}
		epoch.Import, epoch.IsPlanned, epoch.Format = flags&isImport != 0, flags&isPlanned != 0, EpochFormat(flags>>formatShift)
		epoch.Number, epoch.Seal = previous.Number+uint32(readValue()), seal
		epoch.MoveReason, epoch.Owner = MoveReason((*texts)[readValue()]), (*texts)[readValue()]
		epoch.OpenedAt, seal.LastSequence = previous.OpenedAt+clock.Time(readValue()), uint64(readValue())
		seal.Start = epoch.OpenedAt + clock.Time(readValue())
		seal.End = seal.Start + clock.Time(readValue())
		seal.SealedAt = seal.End + clock.Time(readValue())
		start := len(members)
		for range readValue() {
			members = append(members, (*texts)[readValue()])
		}
		epoch.Nodeset = slices.Clip(members[start:])
		if flags&isCoded != 0 {
			epoch.Parity = &ParityGroup{(*texts)[readValue()], (*texts)[readValue()], int(readValue()), time.Duration(readValue())}
		}
		if count := readValue(); count > 0 {
			epoch.Domains, data = data[:count:count], data[count:]
		}
	}
	return epochs
}

// escapeDecoder has constant and valid options.
var escapeDecoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

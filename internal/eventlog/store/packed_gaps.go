package store

import (
	"bytes"

	"github.com/faircam/faircam/internal/base/bufferpool"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/eventlog"
)

// typicalPackedPageSize holds one of the parts in which a gateway reads a long timeline.
const typicalPackedPageSize = 256 << 10

// listPackedGaps is listRecords for a request with PackGaps. It scans the camera's index.
func (r *reader) listPackedGaps(options eventlog.ListOptions) (response eventlog.ReadResponse, err error) {
	camera := options.Cameras[0]
	prefix := makeLabelPrefix(cluster.EventGap, eventlog.MakeLabel(eventlog.CameraField, camera))
	bounds, count := newSuffixRange(options), 0
	scratch := bufferpool.Get(typicalPackedPageSize)
	defer scratch.Release()
	output := bytes.NewBuffer(scratch.Bytes[:0])
	err = r.scanRange(prefix.addBytes(bounds.lower), prefix.addBytes(bounds.upper), options.Descending,
		func(key, packedGap []byte) error {
			if response.More = count == options.GetLimit() || output.Len() > maxPageBytes; response.More {
				return errStopScan
			}
			suffix := key[len(prefix):]
			if len(packedGap) == 0 {
				found, err := r.loadRecord(makeRecordPrefix(cluster.EventGap).addBytes(suffix))
				if found == nil || found.Event.Gap == nil {
					return err
				}
				packedGap = eventlog.PackGap(found.Event.Gap)
			}
			_, id, _ := bytes.Cut(suffix[encodedTimeSize:len(suffix)-1], []byte{0})
			output.Write(eventlog.AppendPackedGap(output.AvailableBuffer(), decodeTime(suffix), id, packedGap))
			count++
			return nil
		})
	response.PackedGaps = append([]byte(nil), output.Bytes()...)
	return response, err
}

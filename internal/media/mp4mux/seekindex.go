package mp4mux

const maxSeekPointCount = 8192

type seekPoint struct{ presentationTicks, fileOffset int64 }

// seekIndex lists fragments that start with a keyframe. When it is full it drops every second entry,
// so its size does not depend on the length of the export.
type seekIndex struct {
	points       []seekPoint
	offeredCount int
	strideLog2   int
}

func (s *seekIndex) addPoint(point seekPoint) {
	if len(s.points) == maxSeekPointCount {
		for index := range maxSeekPointCount / 2 {
			s.points[index] = s.points[2*index]
		}
		s.points = s.points[:maxSeekPointCount/2]
		s.strideLog2++
	}
	if s.offeredCount%(1<<s.strideLog2) == 0 {
		s.points = append(s.points, point)
	}
	s.offeredCount++
}

// encode returns the mfra box.
func (s *seekIndex) encode() []byte {
	const mfroSize = 16
	entries := encodeWords(boxVersion1, trackID, 0, uint32(len(s.points)))
	for _, point := range s.points {
		entries = appendWords(entries, uint32(point.presentationTicks>>32), uint32(point.presentationTicks),
			uint32(point.fileOffset>>32), uint32(point.fileOffset))
		entries = append(entries, 1, 1, 1) // first traf, trun and sample
	}
	table := encodeBox("tfra", entries)
	return encodeBox("mfra", table, encodeBox("mfro", encodeWords(0, uint32(boxHeaderSize+len(table)+mfroSize))))
}

package framematch

import (
	"time"

	"github.com/faircam/faircam/internal/base/clock"
)

const (
	// MaxCommonOffset is the largest difference between the two times of a CommonFrame.
	MaxCommonOffset = 15 * time.Second
	// SearchDuration is how much of the log FindCommonFrames needs next to an edge. Looped video with a
	// period of up to MaxCommonOffset repeats within it.
	SearchDuration = 2 * MaxCommonOffset
)

// CommonFrame has the times of one frame in the log and in a session.
type CommonFrame struct{ RecordedTime, SessionTime clock.Time }

// GetOffset returns how much later the session times the frame than the log does.
func (c CommonFrame) GetOffset() time.Duration { return c.SessionTime.Sub(c.RecordedTime) }

// HasSameContent reports whether two frames are equal apart from their times and session-specific NAL units.
func (s Signature) HasSameContent(other Signature) bool { return s.hash == other.hash }

// FindCommonFrames returns, in order, the frames of session that their content identifies in recorded.
// Both sequences can have gaps. A match starts at a frame that is unique in both, and continues while the
// next frames are equal. A static scene repeats its predicted frames, so one of those starts a match only
// at the start of a sequence, and only if no frame repeats.
func FindCommonFrames(recorded, session []Signature) (common []CommonFrame) {
	recordedContent, sessionContent := indexContent(recorded), indexContent(session)
	if max(recordedContent.keyframeCount, sessionContent.keyframeCount) < 2 {
		return nil // The picture may be constant.
	}
	if recordedContent.hasRepeatedKeyframe || sessionContent.hasRepeatedKeyframe {
		return nil // The video is looped, so an equal frame may be from another repetition.
	}
	hasRepeats := len(recordedContent.indexes) < len(recorded) || len(sessionContent.indexes) < len(session)
	nextIndex := len(recorded)
	for sessionIndex, frame := range session {
		if nextIndex == len(recorded) || !recorded[nextIndex].HasSameContent(frame) {
			index, found := recordedContent.indexes[frame.hash]
			isUnique := found && index != repeatedIndex && sessionContent.indexes[frame.hash] != repeatedIndex
			canStart := frame.isKeyframe || !hasRepeats && min(index, sessionIndex) == 0
			if !isUnique || !canStart || frame.Time.Sub(recorded[index].Time).Abs() > MaxCommonOffset {
				nextIndex = len(recorded)
				continue
			}
			nextIndex = index
		}
		common = append(common, CommonFrame{recorded[nextIndex].Time, frame.Time})
		nextIndex++
	}
	return common
}

const repeatedIndex = -1

type contentIndex struct {
	indexes             map[uint64]int // by hash; repeatedIndex if several frames have it
	keyframeCount       int
	hasRepeatedKeyframe bool
}

func indexContent(signatures []Signature) contentIndex {
	content := contentIndex{indexes: make(map[uint64]int, len(signatures))}
	for index, signature := range signatures {
		if _, found := content.indexes[signature.hash]; found {
			index = repeatedIndex
			content.hasRepeatedKeyframe = content.hasRepeatedKeyframe || signature.isKeyframe
		}
		content.indexes[signature.hash] = index
		if signature.isKeyframe {
			content.keyframeCount++
		}
	}
	return content
}

package rtsp

import (
	"cmp"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/media"
)

// maxOtherTrackCount keeps the channels of all tracks within maxChannel.
const maxOtherTrackCount = 7

var codecsByName = map[string]media.Codec{"H264": media.H264, "H265": media.H265, "HEVC": media.H265}

// track is the video track of a session description.
type track struct {
	codec       media.Codec
	payloadType int
	clockRate   int
	// hasDecodingOrder says that H.265 payloads have the DONL and DOND fields of RFC 7798 section 4.4.
	hasDecodingOrder bool
	control          string
	sessionControl   string
	parameterSets    [][]byte
	// otherControls are those of the description's other tracks, up to maxOtherTrackCount.
	otherControls []string
}

// findVideoTrack returns the first H.264 or H.265 track. It reads only the lines that it needs, so a
// malformed line or another track cannot make a camera unusable.
func findVideoTrack(description string) (track, error) {
	sections := strings.Split("\n"+description, "\nm=")
	for _, section := range sections[1:] {
		for _, mapping := range findAttributes(section, "rtpmap") {
			payloadType, encoding, _ := strings.Cut(mapping, " ")
			name, clockRate, _ := strings.Cut(encoding, "/")
			if codec, found := codecsByName[strings.ToUpper(strings.TrimSpace(name))]; found {
				return track{
					codec: codec, payloadType: parseLeadingInteger(payloadType, -1), parameterSets: findParameterSets(section),
					clockRate: cmp.Or(parseLeadingInteger(clockRate, 0), videoClockRate), hasDecodingOrder: hasDecodingOrder(section),
					control: findControl(section), sessionControl: findControl(sections[0]),
					otherControls: listOtherControls(sections[1:], findControl(section)),
				}, nil
			}
		}
	}
	return track{}, newError(cluster.CauseUnsupportedStream,
		"none of the stream's %d tracks is H.264 or H.265: select one of these codecs on the camera", len(sections)-1)
}

func findAttributes(section, name string) []string {
	var values []string
	for line := range strings.Lines(section) {
		if key, value, _ := strings.Cut(line, ":"); strings.EqualFold(strings.TrimSpace(key), "a="+name) {
			values = append(values, strings.Trim(value, " \t\r\n\x00"))
		}
	}
	return values
}

func findControl(section string) string {
	if values := findAttributes(section, "control"); len(values) > 0 && values[0] != "*" {
		return values[0]
	}
	return ""
}

func listOtherControls(sections []string, videoControl string) (controls []string) {
	for _, section := range sections {
		if control := findControl(section); control != "" && control != videoControl && len(controls) < maxOtherTrackCount {
			controls = append(controls, control)
		}
	}
	return controls
}

func hasDecodingOrder(section string) bool {
	return slices.ContainsFunc(findAttributes(section, "fmtp"), func(format string) bool {
		_, list, _ := strings.Cut(format, " ")
		return parseLeadingInteger(findParameter(list, "sprop-max-don-diff"), 0) > 0
	})
}

func findParameterSets(section string) [][]byte {
	var sets [][]byte
	for _, format := range findAttributes(section, "fmtp") {
		_, list, _ := strings.Cut(format, " ")
		for _, name := range []string{"sprop-parameter-sets", "sprop-vps", "sprop-sps", "sprop-pps"} {
			for encoded := range strings.SplitSeq(findParameter(list, name), ",") {
				if set, err := base64.RawStdEncoding.DecodeString(strings.Trim(encoded, "= ")); err == nil {
					sets = slices.AppendSeq(sets, splitByteStream(set))
				}
			}
		}
	}
	return sets
}

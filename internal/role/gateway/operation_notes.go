package gateway

// operationNotes has, by operation ID, the special cases that the OpenAPI document adds to a route's summary.
var operationNotes = map[string]string{
	"export_video": "If video before a past end may still be spooled, or a recording camera has yet to deliver it, the answer is 503, " +
		"as for video.m3u8 and an alert's frame.mp4. Without a past end they have what is stored, and get 503 instead of 404.\n\n" +
		"Range needs If-Range unless the interval is fixed and past. If an import, expiry or late frames have changed the file, it was " +
		"exported before its end or by 62b128f (by 050efbe, within 4 minutes after its end), or the event group is down, a Range " +
		"without If-Range gets the whole file, except from a player that opened this version on that gateway with bytes=0-. " +
		"A file that an offline camera's late frames can still extend, for 2 minutes after its end, gets 503 while the event group " +
		"cannot store its version.\n\n" +
		"Different codecs at the two ends get 422. A codec change in between, or video that expires during the download, ends the " +
		"response short of its Content-Length.\n\n" +
		"Frames are copied unchanged, except that keyframes get missing parameter sets, undecodable leading frames are omitted, and an " +
		"H.265 CRA picture after a gap becomes BLA. Chromium fails to start at some non-IDR keyframes of H.264 with open GOPs, and at " +
		"many with a B-pyramid; ffmpeg decodes them.",
	"read_segments": "It omits a segment with frames of a site that the caller lacks. A failure midway breaks the connection.",
	"view_live": "The target duration never changes: a longer segment states the longest duration that fits, and the next one its " +
		"own date. The answer is 503 when the playlist is 7 s behind and newer video may exist.",
	"open_live_socket": `Send {"subscribe":{"id":7,"camera":"c1","stream":"sub"}} or {"unsubscribe":7}. Text messages give an ID's codec and ` +
		"description, or its error, which ends the subscription unless is_open is true. A binary message is a big-endian u32 ID, " +
		"u8 keyframe flag and i64 Unix microseconds, then length-prefixed NAL units.",
	"stream_events": "The header Faircam-Gateway names the gateway. A failover within about 9 s has only the gap event of its end. " +
		"A segment event can arrive after a later alert; after a partition, an open stream gets a capture node's latest 4,096. " +
		"camera filters only the health events that name cameras.\n\n" +
		"In a state event, complete is false while the gateway cannot yet read stored events, which follow later. role and sites are " +
		"the filter from there on; events that an earlier filter excluded are not replayed.",
	"get_status": "It is as of reported_at. A gateway polls the leader every gateways × nodes ÷ 4,000 seconds, and at most every 0.5 s.",
	"get_alert": "An unknown alert gets 503, and not 404, while a silent capture node may have sent it to a gateway that has since " +
		"failed or restarted. Draining that node ends this.",
}

package api

// ClassPerson is the value of a search's class parameter.
const ClassPerson = "person"

// ThumbnailTimeHeader has the capture time of a thumbnail.
const ThumbnailTimeHeader = "Faircam-Capture-Time"

// Activity is one page of a search of a camera's recorded video.
type Activity struct {
	Items            []Interval `json:"items" nullable:"false" doc:"The intervals that match, in order."`
	Unindexed        []Interval `json:"unindexed" nullable:"false" doc:"The intervals that were not examined, and so may match too."`
	NextCursor       string     `json:"next_cursor,omitempty" doc:"The cursor parameter of the next page of both lists. Absent on the last page."`
	UnreachableNodes []string   `json:"unreachable_nodes,omitempty" doc:"Record nodes that did not answer, and may have the index of unindexed intervals."`
}

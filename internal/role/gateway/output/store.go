package output

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/base/clock"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog/feed"
)

// The suffix of a document kind is the version of its JSON.
const (
	definitionKind = "output.v1"
	progressKind   = "output_progress.v1"

	maxOutputCount = 64
)

// ListedKinds are the kinds of the documents that the API lists.
var ListedKinds = []string{definitionKind}

// definition is the stored form of an output.
type definition struct {
	Name string
	// ID distinguishes the output from a deleted one of the same name.
	ID   string
	Spec api.OutputSpec
	// SpecVersion counts the changes of Spec, and FirstCursor and FirstRetryStart are the output's position when it got this one.
	SpecVersion     int64
	FirstCursor     string
	FirstRetryStart clock.Time `json:",omitempty"`
	// The refusals before RetryBefore are sent again, and those before DismissBefore are given up.
	RetryBefore, DismissBefore clock.Time
	// DismissRetriesBefore gives up the messages that entered the retryQueue before it.
	DismissRetriesBefore clock.Time `json:",omitempty"`
	// HasNamedStatus selects the MQTT topic PREFIX/output_status/NAME, because another output has PREFIX/status.
	HasNamedStatus bool `json:",omitempty"`

	revision int64
}

// progress says that every event up to Cursor that one version of the spec selects was delivered, or is in the
// retryQueue from RetryStart on. That is true whichever gateway wrote it, so it needs no lock: an old or overwritten
// one only repeats deliveries.
type progress struct {
	SpecVersion *int64           `cbor:"SpecVersion,omitempty"` // nil from a release without versions
	OutputID    string           `cbor:"OutputID"`
	Cursor      string           `cbor:"Cursor"`
	UpdatedAt   clock.Time       `cbor:"UpdatedAt"`
	Status      api.OutputStatus `cbor:"Status"`
	// ClearedBefore is the time before which every refusal was retried or dismissed.
	ClearedBefore clock.Time `cbor:"ClearedBefore,omitempty"`
	RetryStart    clock.Time `cbor:"RetryStart,omitempty"`
	// MayHaveRetries is false if every event up to Cursor has left the retryQueue.
	MayHaveRetries bool `cbor:"MayHaveRetries,omitempty"`
}

func decodeDefinition(document controlclient.Document) (decoded definition, valid bool) {
	decoded.revision = document.Revision
	valid = json.Unmarshal(document.Value, &decoded) == nil
	return decoded, valid
}

func (s *Service) listDefinitions() (definitions []definition) {
	for _, document := range s.control.ListDocuments(definitionKind) {
		if decoded, valid := decodeDefinition(document); valid {
			definitions = append(definitions, decoded)
		}
	}
	return definitions
}

func (s *Service) getDefinition(name string) (definition, error) {
	document, _ := s.control.GetDocument(definitionKind, name)
	decoded, valid := decodeDefinition(document)
	if !valid {
		return decoded, controlclient.ErrNotFound.WithMessage("output %.100q does not exist: use a name from GET /outputs",
			name)
	}
	return decoded, nil
}

func (s *Service) storeDocument(ctx context.Context, kind, name string, value any,
	expectedRevision int64) (controlclient.Document, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return controlclient.Document{}, err
	}
	if kind == definitionKind && len(data) > controlclient.MaxDocumentBytes {
		return controlclient.Document{}, &api.FieldError{Location: "body.sites", Message: fmt.Sprintf(
			"the output has %d bytes with the names of its sites, and the limit is %d: divide the sites among several outputs",
			len(data), controlclient.MaxDocumentBytes)}
	}
	return s.control.PutDocument(ctx, kind, name, data, expectedRevision)
}

// getETag returns the entity tag of an output, which is empty until it is stored.
func (d *definition) getETag() string {
	if d.revision == 0 {
		return ""
	}
	return strconv.Quote(strconv.FormatInt(d.revision, 10))
}

// PutOutput creates an output, which receives every later event, or replaces the spec of one, which
// keeps its undelivered events. An error of checkETag, which gets the tag of the replaced output, cancels that.
// Invalid input is an *api.FieldError.
func (s *Service) PutOutput(ctx context.Context, name string, spec api.OutputSpec,
	checkETag func(string) error) (api.Output, error) {
	for {
		stored, previousSecret, err := s.prepareDefinition(ctx, name, spec, checkETag)
		if err != nil {
			return api.Output{}, err
		}
		document, err := s.storeDocument(ctx, definitionKind, name, stored, stored.revision)
		if errors.Is(err, controlclient.ErrConflict) {
			continue
		} else if err != nil {
			return api.Output{}, err
		}
		// The retry of a call gets the document of its first attempt, which may have created the output and its secret.
		stored, _ = decodeDefinition(document)
		result := s.describeOutput(stored)
		if stored.Spec.Secret != previousSecret || stored.SpecVersion == 0 {
			result.Secret = stored.Spec.Secret
		}
		return result, nil
	}
}

// prepareDefinition applies spec to the current definition of an output, or to a new one.
func (s *Service) prepareDefinition(ctx context.Context, name string, spec api.OutputSpec,
	checkETag func(string) error) (stored definition, previousSecret string, err error) {
	if err := s.control.SyncView(ctx); err != nil {
		return stored, "", err
	}
	stored, notFound := s.getDefinition(name)
	if err := checkETag(stored.getETag()); err != nil {
		return stored, "", err
	}
	if notFound != nil {
		if stored, err = s.newDefinition(name); err != nil {
			return stored, "", err
		}
	} else {
		current := s.getProgress(stored)
		stored.FirstCursor, stored.FirstRetryStart = current.Cursor, current.RetryStart
		stored.SpecVersion++
	}
	previousSecret = stored.Spec.Secret
	spec, err = parseSpec(name, spec, stored.Spec)
	stored.HasNamedStatus = needsNamedStatus(stored, spec, s.listDefinitions())
	stored.Spec = spec
	return stored, previousSecret, err
}

func (s *Service) newDefinition(name string) (definition, error) {
	if len(s.listDefinitions()) >= maxOutputCount {
		return definition{},
			controlclient.ErrConflict.WithMessage("the cluster has the limit of %d outputs: delete one first", maxOutputCount)
	}
	subscription, err := s.options.Feed.Subscribe(feed.Filter{}, "")
	if err != nil {
		return definition{}, err
	}
	defer subscription.Close()
	return definition{Name: name, ID: rand.Text(), FirstCursor: subscription.GetCursor()}, nil
}

// DeleteOutput stops an output and drops its undelivered events, unless checkETag returns an error for its tag.
func (s *Service) DeleteOutput(ctx context.Context, name string, checkETag func(string) error) error {
	for {
		if err := s.control.SyncView(ctx); err != nil {
			return err
		}
		stored, notFound := s.getDefinition(name)
		if err := cmp.Or(checkETag(stored.getETag()), notFound); err != nil {
			return err
		}
		err := s.control.DeleteDocument(ctx, definitionKind, name, stored.revision)
		if err == nil {
			return s.control.DeleteDocument(ctx, progressKind, name, controlclient.AnyRevision)
		} else if !errors.Is(err, controlclient.ErrConflict) {
			return err
		}
	}
}

// ListOutputs returns the outputs by name, without their secrets.
func (s *Service) ListOutputs() []api.Output {
	outputs := []api.Output{}
	for _, stored := range s.listDefinitions() {
		outputs = append(outputs, s.describeOutput(stored))
	}
	return outputs
}

func (s *Service) describeOutput(stored definition) api.Output {
	stored.Spec.Password, stored.Spec.Secret = nil, ""
	return api.Output{
		Name: stored.Name, ETag: stored.getETag(), OutputSpec: stored.Spec, OutputStatus: s.getProgress(stored).Status,
	}
}

// getProgress returns the newest progress that this gateway knows.
func (s *Service) getProgress(stored definition) progress {
	var checkpoint progress
	document, _ := s.control.GetDocument(progressKind, stored.Name)
	_ = json.Unmarshal(document.Value, &checkpoint) // an absent checkpoint matches no ID
	return stored.selectProgress(checkpoint, s.copyProgress()[stored.Name])
}

// selectProgress returns the newest of candidates, but no cursor of an earlier spec: a gateway that has not learned of
// a change passes the events that only the new spec selects.
func (d *definition) selectProgress(candidates ...progress) progress {
	slices.SortStableFunc(candidates, func(a, b progress) int { return cmp.Compare(a.UpdatedAt, b.UpdatedAt) })
	newest := progress{OutputID: d.ID, Cursor: d.FirstCursor, RetryStart: d.FirstRetryStart}
	for _, candidate := range candidates {
		if candidate.SpecVersion != nil && *candidate.SpecVersion < d.SpecVersion {
			candidate.Cursor, candidate.RetryStart = newest.Cursor, newest.RetryStart
		}
		if candidate.OutputID == d.ID {
			newest = candidate
		}
	}
	newest.SpecVersion = new(d.SpecVersion)
	return newest
}

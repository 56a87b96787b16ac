package cli

import (
	"cmp"
	"fmt"

	"github.com/faircam/faircam/internal/api"
)

// DetectionFlags set the fields of a camera's detection.
type DetectionFlags struct {
	MinObjectArea *float64 `placeholder:"SHARE" help:"Share of the frame below which an object is no intrusion. 0 is the detector's default."`
	MaxObjectArea *float64 `placeholder:"SHARE" help:"Share of the frame above which an object, such as a train, is no intrusion. 0 is no limit."`
	DwellMillis   *int     `name:"dwell-ms" placeholder:"MS" help:"Time in a zone before an object alerts. 0 is the detector's default."`
	MinConfidence *float64 `placeholder:"SCORE" help:"A model's lowest score for an intrusion, up to 1. 0 is the default."`
	Classes       *string  `placeholder:"LIST" help:"A model's class indexes that alert, such as 0,2. [] is the class person."`
	Rotation      *int     `placeholder:"DEGREES" help:"Clockwise angle by which the picture is turned from upright: 0, 90, 180 or 270."`
	IgnoreRegions string   `placeholder:"JSON" help:"Polygons as in --zones, in which changes do not count. [] removes them."`
}

func (f *DetectionFlags) applyDetectionFlags(spec *api.CameraSpec) (err error) {
	spec.Detection = cmp.Or(spec.Detection, &api.DetectionOptions{})
	options := spec.Detection
	setIfGiven(&options.MinObjectArea, f.MinObjectArea)
	setIfGiven(&options.MaxObjectArea, f.MaxObjectArea)
	setIfGiven(&options.DwellMillis, f.DwellMillis)
	setIfGiven(&options.MinConfidence, f.MinConfidence)
	setIfGiven(&options.Rotation, f.Rotation)
	if f.Classes != nil {
		if options.Classes, err = api.ParseClasses(*f.Classes); err != nil {
			return fmt.Errorf("--classes %q is invalid: %w", *f.Classes, err)
		}
	}
	if f.IgnoreRegions != "" {
		if options.IgnoreRegions, err = api.ParseZones(f.IgnoreRegions); err != nil {
			return fmt.Errorf("--ignore-regions %q is invalid: %w", f.IgnoreRegions, err)
		}
	}
	return nil
}

package simulator

import (
	"cmp"
	"fmt"
	"net"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/faircam/faircam/internal/simulation/content"
	"github.com/faircam/faircam/internal/simulation/marker"
)

// PutCameras adds cameras and describes them in order. A camera whose ID exists is left as it is if
// its configuration is equal; otherwise it is replaced, which ends its sessions and its faults.
// After an error nothing has changed.
func (s *Simulator) PutCameras(configs []CameraConfig) ([]CameraInfo, error) {
	cameras, err := s.putCameras(configs)
	return s.describeCameras(cameras, ""), err
}

// ListCameras describes all cameras in the order in which they were added.
func (s *Simulator) ListCameras() []CameraInfo { return s.describeCameras(s.listCameras(), "") }

// Reset removes all cameras, sets the seed, clears MaxLateness and returns the log's end cursor.
func (s *Simulator) Reset(seed uint64) (logCursor uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, removed := range s.cameras {
		removed.cancel()
	}
	s.seed, s.generator, s.cameras, s.cameraIndexes = seed, content.NewGenerator(seed), nil, map[string]int{}
	s.lateness.maximum.Store(0)
	return s.log.getEndCursor()
}

// InjectFault applies fault to the given cameras and returns the log entry of each. After an error
// no camera has changed.
func (s *Simulator) InjectFault(fault Fault, cameraIDs ...string) ([]Entry, error) {
	if err := fault.Validate(); err != nil {
		return nil, err
	}
	if fault.Start > s.Now().Add(maxFaultDuration) {
		return nil, fmt.Errorf("fault start is %v: use a time within the next %v", fault.Start, maxFaultDuration)
	}
	cameras := make([]*camera, len(cameraIDs))
	for index, cameraID := range cameraIDs {
		cameras[index] = s.findCamera(cameraID)
		if cameras[index] == nil {
			return nil, fmt.Errorf("camera %q does not exist: add it before injecting a fault", cameraID)
		}
		if err := cameras[index].checkFaultLimit(); err != nil {
			return nil, err
		}
		for _, stream := range cameras[index].streams {
			content.PreparePictures(stream.config.getFormat(fault.Kind == FaultResolution), stream.camera.hash)
		}
	}
	fault = fault.applyDefaults()
	fault.Start = max(fault.Start, s.Now())
	if fault.Kind == FaultSharedUplink {
		fault.uplink = newUplink(cameras, fault.Factor)
	}
	entries := make([]Entry, len(cameras))
	for index, target := range cameras {
		entries[index] = target.scheduleFault(fault)
	}
	if fault.Kind == FaultVanish {
		s.goroutines.Go(func() { reserveKeyframeBuffers(cameras, fault.Factor) })
	}
	return entries, nil
}

func (s *Simulator) listCameras() []*camera {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.cameras)
}

func (s *Simulator) findCamera(cameraID string) *camera {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if index, ok := s.cameraIndexes[cameraID]; ok {
		return s.cameras[index]
	}
	return nil
}

func (s *Simulator) putCameras(configs []CameraConfig) ([]*camera, error) {
	configs, err := prepareConfigs(configs)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	totalCount := len(s.cameras)
	for _, config := range configs {
		if _, exists := s.cameraIndexes[config.ID]; !exists {
			totalCount++
		}
	}
	if err := checkRange("the camera count", totalCount, 0, MaxCameraCount); err != nil {
		return nil, err
	}
	cameras := make([]*camera, len(configs))
	for index, config := range configs {
		cameras[index] = s.putCameraLocked(config)
	}
	return cameras, nil
}

func (s *Simulator) putCameraLocked(config CameraConfig) *camera {
	index, exists := s.cameraIndexes[config.ID]
	if !exists {
		index = len(s.cameras)
		s.cameraIndexes[config.ID], s.cameras = index, append(s.cameras, newCamera(s, config, s.seed, s.generator))
	} else if s.cameras[index].config != config {
		s.cameras[index].cancel()
		head := s.cameras[index].head
		s.cameras[index] = newCamera(s, config, s.seed, s.generator)
		s.cameras[index].head = head
	}
	return s.cameras[index]
}

// prepareConfigs validates configs, encodes their pictures and returns them with defaults applied.
func prepareConfigs(configs []CameraConfig) ([]CameraConfig, error) {
	prepared, seenIDs := make([]CameraConfig, len(configs)), map[string]bool{}
	for index, config := range configs {
		if err := config.Validate(); err != nil {
			return nil, err
		}
		if seenIDs[config.ID] {
			return nil, fmt.Errorf("camera id %q occurs twice: give each camera its own", config.ID)
		}
		prepared[index], seenIDs[config.ID] = config.applyDefaults(), true
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, config := range prepared {
		for _, stream := range []StreamConfig{config.Main, config.Sub} {
			group.Go(func() error {
				content.PreparePictures(stream.getFormat(false), marker.HashCameraID(config.ID))
				return nil
			})
		}
	}
	return prepared, group.Wait()
}

// describeCameras uses requestHost in the URLs if the simulator has no host of its own to advertise.
func (s *Simulator) describeCameras(cameras []*camera, requestHost string) []CameraInfo {
	host := s.address.IP.String()
	if s.address.IP.IsUnspecified() {
		host = cmp.Or(requestHost, "127.0.0.1")
	}
	host = cmp.Or(s.options.AdvertiseHost, host)
	infos := make([]CameraInfo, len(cameras))
	for index, described := range cameras {
		config, scheme := described.config, "rtsp"
		if config.Behavior.TLS {
			scheme = "rtsps"
		}
		config.Behavior.Password = ""
		baseURL := fmt.Sprintf("%s://%s/%s/", scheme, net.JoinHostPort(host, strconv.Itoa(s.address.Port)), config.ID)
		infos[index] = CameraInfo{
			ID: config.ID, MainURL: baseURL + string(MainStream), SubURL: baseURL + string(Substream),
			MainSchedule: described.streams[0].Schedule, SubSchedule: described.streams[1].Schedule, Config: config,
		}
		if _, port, err := net.SplitHostPort(s.onvifAddress); err == nil {
			infos[index].ONVIFURL = fmt.Sprintf("http://%s/%s/onvif/device_service", net.JoinHostPort(host, port), config.ID)
		}
	}
	return infos
}

package up

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cli/launcher"
	"github.com/faircam/faircam/internal/simulation/simulator"
)

const camerasPerSite = 4

var siteNames = []string{"Central", "Harbor", "University", "Airport", "Old Town", "Stadium", "Riverside", "Museum"}

// startSimulation serves cameraCount cameras for the cluster, or for each of its cells, and admits them.
func startSimulation(ctx context.Context, cluster *launcher.Cluster, cameraCount int) (*simulator.Simulator, error) {
	address, err := cluster.ReserveAddress("simulator")
	if err != nil {
		return nil, err
	}
	recorders := listRecordingClusters(cluster)
	var configs []simulator.CameraConfig
	for _, recorder := range recorders {
		for _, config := range simulator.NewDemoCameras(cameraCount) {
			config.ID = qualifyCameraID(recorder, config.ID)
			configs = append(configs, config)
		}
	}
	token := rand.Text()
	cameras, err := simulator.Start(simulator.Options{
		Seed: 1, ListenAddress: address, Cameras: configs,
		ControlAddress: "127.0.0.1:0", ControlToken: token,
	})
	if err != nil {
		return nil, fmt.Errorf("start simulated cameras: %w", err)
	}
	control := simulatorControl{URL: cameras.GetControlURL(), Token: token}
	if err := control.writeFile(cluster.DataDir); err != nil {
		cameras.Close()
		return nil, err
	}
	for index, recorder := range recorders {
		// Each cell has sites of its own.
		firstSiteIndex := index * ((cameraCount + camerasPerSite - 1) / camerasPerSite)
		if err := admitCameras(ctx, recorder, cameras.ListCameras()[index*cameraCount:][:cameraCount], firstSiteIndex); err != nil {
			cameras.Close()
			return nil, fmt.Errorf("admit simulated cameras: %w", err)
		}
	}
	return cameras, nil
}

// admitCameras keeps what the user has changed in cameras of an earlier run.
func admitCameras(ctx context.Context, cluster *launcher.Cluster, cameras []simulator.CameraInfo, firstSiteIndex int) error {
	admitted, err := cluster.API.ListCameras(ctx)
	if err != nil {
		return err
	}
	specs := map[string]api.CameraSpec{}
	for _, camera := range admitted {
		specs[camera.ID] = camera.CameraSpec
	}
	inputs := make([]api.CameraInput, len(cameras))
	for index, camera := range cameras {
		spec, found := specs[camera.ID]
		if !found {
			spec = buildDefaultSpec(firstSiteIndex*camerasPerSite + index)
		}
		spec.MainURL, spec.SubURL = camera.MainURL, camera.SubURL
		inputs[index] = api.CameraInput{ID: camera.ID, CameraSpec: spec}
	}
	results, err := cluster.API.PutCameras(ctx, inputs)
	var refusals []*api.Problem
	for _, result := range results {
		if result.Problem != nil {
			refusals = append(refusals, result.Problem)
		}
	}
	if len(refusals) > 0 {
		fmt.Printf("%d of %d simulated cameras were refused: %v\n", len(refusals), len(cameras), refusals[0])
	}
	return err
}

func buildDefaultSpec(index int) api.CameraSpec {
	siteIndex := index / camerasPerSite
	site := siteNames[siteIndex%len(siteNames)]
	if siteIndex >= len(siteNames) {
		site = fmt.Sprintf("%s %d", site, siteIndex/len(siteNames)+1)
	}
	return api.CameraSpec{Name: fmt.Sprintf("Platform %d", index%camerasPerSite+1), Site: site, Detector: "synthetic"}
}

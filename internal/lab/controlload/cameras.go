package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/faircam/faircam/internal/base/concurrency"
	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/controlclient"
)

// historyEpochsPerSecond paces the history, which the emulators decode and a real cluster gets over 14 days.
const historyEpochsPerSecond = 30_000

// admitCameras returns once each has a writer. A site has 40 cameras, and one in 20 is critical and sends 14 Mbit/s.
func (r *rig) admitCameras(ctx context.Context) error {
	puts, ids := make([]controlclient.CameraPut, r.Cameras), make([]string, r.Cameras)
	for index := range puts {
		id := fmt.Sprintf("camera-%05d", index)
		spec := cluster.CameraSpec{
			MainURL: "rtsp://camera.invalid/" + id + "/main", SubURL: "rtsp://camera.invalid/" + id + "/sub", Name: id,
			Site: fmt.Sprint("site-", index/40), BitrateMbps: 2 + 3*rand.Float64(), Priority: cluster.PriorityNormal,
			Detector: cluster.DetectorSynthetic,
		}
		if index%20 == 0 {
			spec.BitrateMbps, spec.Priority = 14, cluster.PriorityCritical
		}
		puts[index], ids[index] = controlclient.CameraPut{ID: id, Spec: spec}, id
	}
	storeCameras := r.putCameras
	if r.OldEpochs > 0 {
		storeCameras = r.mergeCameras
	}
	if err := storeCameras(ctx, puts); err != nil {
		return err
	}
	return r.waitForWriters(ctx, ids, nil)
}

func (r *rig) putCameras(ctx context.Context, puts []controlclient.CameraPut) error {
	results, err := r.gateway.PutCameras(ctx, puts, false)
	if index := slices.IndexFunc(results, func(result controlclient.PutResult) bool { return result.Err != nil }); index >= 0 {
		return results[index].Err
	}
	return err
}

// mergeCameras stores the cameras with OldEpochs sealed epochs each, as the merge of a backup does.
func (r *rig) mergeCameras(ctx context.Context, puts []controlclient.CameraPut) error {
	for chunk := range slices.Chunk(puts, 250) {
		start, request := time.Now(), controlclient.RecoverRequest{FromBackup: true}
		for _, put := range chunk {
			request.Cameras = append(request.Cameras, &cluster.Camera{
				ID: put.ID, Spec: put.Spec, Revision: 1, Epochs: r.buildHistory(), LastEpoch: uint32(r.OldEpochs),
			})
		}
		response, err := controlclient.ExecuteMethod.Call(ctx, r.gatewayEnv.Client, r.gatewayEnv.ControlAddresses[0],
			controlclient.Request{Recover: &request})
		if err != nil {
			return err
		} else if response.Err != nil {
			return response.Err
		}
		concurrency.Sleep(ctx, time.Duration(len(chunk)*r.OldEpochs)*time.Second/historyEpochsPerSecond-time.Since(start))
	}
	return nil
}

// buildHistory spreads the epochs over 14 days, and over random machines.
func (r *rig) buildHistory() (epochs []cluster.Epoch) {
	now, length := r.gatewayEnv.Clock.Now(), retention/time.Duration(r.OldEpochs+1)
	for index := range r.OldEpochs {
		start, machine := now.Add(time.Duration(index-r.OldEpochs)*length), rand.IntN(r.Machines)
		epoch := cluster.Epoch{
			Number: uint32(index + 1), Owner: getNodeName(cluster.RoleCapture, machine), OpenedAt: start,
			Seal: &cluster.Seal{LastSequence: segmentsPerEpoch, Start: start, End: start.Add(length), SealedAt: start.Add(length)},
		}
		for _, offset := range rand.Perm(24)[:4] {
			epoch.Nodeset = append(epoch.Nodeset, getNodeName(cluster.RoleRecord, (machine+offset)%r.Machines))
		}
		epochs = append(epochs, epoch)
	}
	return epochs
}

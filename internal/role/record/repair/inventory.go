package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/faircam/faircam/internal/cluster"
	"github.com/faircam/faircam/internal/cluster/rpc"
	"github.com/faircam/faircam/internal/role/record/volume"
	"github.com/faircam/faircam/internal/videolog/segment"
)

const (
	getInventories rpc.Method[[]epochID, []holding] = "repair.v1/GetInventories"
	requestRound   rpc.Method[rpc.Empty, rpc.Empty] = "repair.v1/RequestRound"
)

type epochID struct {
	Camera string `cbor:"Camera"`
	Epoch  uint32 `cbor:"Epoch"`
}

// holding is a node's answer about one epoch.
type holding struct {
	volume.Inventory
	Horizon      segment.Run       `cbor:"Horizon"`
	HorizonCause cluster.GapCause  `cbor:"HorizonCause"`
	State        cluster.NodeState `cbor:"State"`
	// IsWritable means that a disk is neither failed nor slow, and HasSpace that such a disk is not full.
	IsWritable bool `cbor:"IsWritable"`
	HasSpace   bool `cbor:"HasSpace"`
}

func (h holding) isLeaving() bool {
	return h.State == cluster.NodeDecommissioning || h.State == cluster.NodeRemoved
}

func (r *Repairer) serveInventories(_ context.Context, ids []epochID) ([]holding, error) {
	return r.listHoldings(ids), nil
}

func (r *Repairer) serveRoundRequest(context.Context, rpc.Empty) (rpc.Empty, error) {
	r.RequestRound()
	return rpc.Empty{}, nil
}

func (r *Repairer) listHoldings(ids []epochID) []holding {
	self, _ := r.control.GetNode(r.env.Config.Name)
	current := holding{State: self.State}
	for _, disk := range r.store.GetStatus() {
		if disk.Failure == nil && !disk.IsSlow {
			current.IsWritable, current.HasSpace = true, current.HasSpace || !disk.IsFull
		}
	}
	holdings := make([]holding, len(ids))
	for index, id := range ids {
		// In this order, a segment that retention deletes meanwhile is behind the horizon.
		current.Inventory = r.store.GetInventory(id.Camera, id.Epoch)
		current.Horizon, current.HorizonCause = r.store.GetHorizon(id.Camera)
		holdings[index] = current
	}
	return holdings
}

// surveyEpochs returns the epochs that this node is a member of, each with the answers of its members.
// It asks the other members only about epochs of which this node holds segments.
func (r *Repairer) surveyEpochs(ctx context.Context) []*survey {
	self := r.env.Config.Name
	var surveys []*survey
	for _, camera := range r.control.ListCameras() {
		for _, epoch := range camera.Epochs {
			if slices.Contains(epoch.Nodeset, self) {
				surveys = append(surveys, &survey{camera: &camera, epoch: epoch, self: self})
			}
		}
	}
	questions := map[string][]*survey{}
	for index, local := range r.listHoldings(listIDs(surveys)) {
		s := surveys[index]
		s.holdings = map[string]holding{self: local}
		// Only a bound known before the question proves that the answers include every second copy.
		s.lastSequence = max(local.Watermark, r.watermarks[s.getID()])
		if s.epoch.Seal != nil {
			s.lastSequence = s.epoch.Seal.LastSequence
		}
		for _, member := range s.epoch.Nodeset {
			if member != self && len(local.Runs) > 0 {
				questions[member] = append(questions[member], s)
			}
		}
	}
	r.queryMembers(ctx, questions)
	r.watermarks = map[epochID]uint64{}
	for _, s := range surveys {
		for _, answer := range s.holdings {
			r.watermarks[s.getID()] = max(r.watermarks[s.getID()], answer.Watermark)
		}
	}
	return surveys
}

func listIDs(surveys []*survey) []epochID {
	ids := make([]epochID, len(surveys))
	for index, s := range surveys {
		ids[index] = s.getID()
	}
	return ids
}

// queryMembers makes one call to each member. The connections last only for these calls, so an idle
// node keeps none.
func (r *Repairer) queryMembers(ctx context.Context, questions map[string][]*survey) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := r.env.Client.Clone()
	defer client.Close()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for name, surveys := range questions {
		member, found := r.control.GetNode(name)
		if !found || r.isLost(member) {
			continue
		}
		calls.Go(func() {
			var answers []holding
			if member.DownSince == 0 {
				answers, _ = getInventories.Call(ctx, client, member.Address, listIDs(surveys)) // A failure gives no answers.
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, s := range surveys {
				if len(answers) == len(surveys) {
					s.holdings[name] = answers[index]
				} else {
					s.hasSilentMember = true
				}
			}
		})
	}
	calls.Wait()
}

// isLost reports whether a node's copies are to be replaced.
func (r *Repairer) isLost(member cluster.Node) bool {
	return member.State == cluster.NodeRemoved ||
		member.DownSince != 0 && r.env.Clock.Now().Sub(member.DownSince) >= r.options.DownTimeout
}

// announceLosses asks the peers for a round at startup, because this node may have returned with an
// old or empty disk, and again whenever the store loses segments.
func (r *Repairer) announceLosses(ctx context.Context) {
	for {
		r.requestPeerRounds(ctx)
		select {
		case <-r.store.Losses():
		case <-ctx.Done():
			return
		}
	}
}

func (r *Repairer) requestPeerRounds(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := r.env.Client.Clone()
	var calls sync.WaitGroup
	for _, peer := range r.control.ListNodes(cluster.RoleRecord) {
		if peer.Name != r.env.Config.Name {
			// After a failure, the peer's periodic round finds the loss.
			calls.Go(func() { _, _ = requestRound.Call(ctx, client, peer.Address, rpc.Empty{}) })
		}
	}
	calls.Wait()
	client.Close()
	<-ctx.Done() // This limits the rate of announcements.
}

# What fair queueing itself does

## Problem

`--scheduler fifo` also turned off hedging, graylisting, detector timeouts, ready batching and every per-camera limit. The
comparison credited DRR with all their gains. It now changes only which dispatchable item a stage serves next.

## Results

`scenarios/fairness.yaml`: one encoder slot, 30 cameras, of which nine send ten times their bitrate and 15 keep
reconnecting. Worst recording lag of a healthy camera, each run alone on a VM with 5 cores:

| scheduler | runs | promises |
| --- | --- | --- |
| DRR everywhere | 1.42, 1.38, 1.47 s | hold |
| FIFO everywhere | 5.47, 5.78, 5.98 s | P4 fails |
| FIFO only in the capture node | 8.15, 7.25 s | P4 fails |
| FIFO only in the record and detect nodes | 1.45, 1.50 s | hold |

Alerts stayed within 251 ms in every run. All of the gain is in the capture node, whose encoder is the one saturated stage.
The disks and detectors have no queue here, so this scenario says nothing about DRR there, and no scenario yet saturates
only a link, a disk or a detector. Why FIFO in the capture node alone is worse than FIFO everywhere was not traced; the
runs were on different VMs, whose speeds differ.

## The FIFO behind the encoder's DRR

Setups and segments had a DRR queue each, but their workers met at one channel of slots, which serves waiters in turn. With
one slot, each 5 ms segment waited for a 50 ms setup, so setups got nine tenths of the slot and not half. The two classes
now share the slots by DRR on their CPU time. That change alone took the lag from 3.1 to 1.4 s (one run each, side by side
on a shared host).

A single queue with all setups as one flow was rejected on paper: its fair weight depends on how many cameras have a
backlog.

"""Serves the GStreamer pipeline in argv[1] at /stream on a free loopback port, and prints the port.

If the pipeline ends with rtponviftimestamp, it is an ONVIF replay server whose recording starts at its ntp-offset.
"""
import sys

import gi

gi.require_version("Gst", "1.0")
gi.require_version("GstRtspServer", "1.0")
from gi.repository import GLib, Gst, GstRtspServer


def move_seek_to_clip(pad, info):
    """GStreamer seeks to the time since 1900, and leaves the recording's start to the application."""
    event, offset = info.get_event(), pad.get_parent().get_property("ntp-offset")
    if event.type != Gst.EventType.SEEK or (seek := event.parse_seek()).start < offset:
        return Gst.PadProbeReturn.OK
    moved = Gst.Event.new_seek(*seek[:4], seek.start - offset, seek.stop_type, seek.stop - offset)
    moved.set_seqnum(event.get_seqnum())
    pad.get_peer().send_event(moved)
    return Gst.PadProbeReturn.DROP


def add_seek_probe(_factory, media):
    media.get_element().get_by_name("pay0").get_static_pad("sink").add_probe(Gst.PadProbeType.EVENT_UPSTREAM, move_seek_to_clip)


Gst.init(None)
Gst.parse_launch(sys.argv[1])  # Fails now if a plugin is missing.
if "rtponviftimestamp" in sys.argv[1]:
    factory, server = GstRtspServer.RTSPOnvifMediaFactory(), GstRtspServer.RTSPOnvifServer(address="127.0.0.1", service="0")
    factory.set_media_gtype(GstRtspServer.RTSPOnvifMedia)
    factory.set_replay_support(True)
    factory.connect("media-configure", add_seek_probe)
else:
    factory, server = GstRtspServer.RTSPMediaFactory(), GstRtspServer.RTSPServer(address="127.0.0.1", service="0")
factory.set_launch(f"( {sys.argv[1]} )")
server.get_mount_points().add_factory("/stream", factory)
server.attach(None)
print(server.get_bound_port(), flush=True)
GLib.MainLoop().run()

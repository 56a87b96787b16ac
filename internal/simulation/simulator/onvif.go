package simulator

import (
	"context"
	"crypto/sha1"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortsplib/v5/pkg/base"
)

const (
	deviceNamespace = "http://www.onvif.org/ver10/device/wsdl"
	media1Namespace = "http://www.onvif.org/ver10/media/wsdl"
	media2Namespace = "http://www.onvif.org/ver20/media/wsdl"
	maxTokenAge     = 5 * time.Second
	maxSOAPSize     = 64 << 10
)

type soapRequest struct {
	Token struct{ Username, Password, Nonce, Created string } `xml:"Header>Security>UsernameToken"`
	Body  struct {
		Operation struct {
			XMLName                                          xml.Name
			Type                                             []string
			ProfileToken, ConfigurationToken, RecordingToken string
			Configuration                                    encoderArguments
			ptzArguments
		} `xml:",any"`
	}
}

// onvifServer answers the calls by which a client finds the cameras' streams.
type onvifServer struct {
	*Simulator
	mutex          sync.Mutex
	authenticators map[string]*authenticator // by the device's path
}

// onvifDevice is the device that one request addresses.
type onvifDevice struct {
	baseURL  string
	cameras  []*camera
	sensors  []CameraInfo // of cameras
	behavior *Behavior
	now      time.Time
}

func (s *Simulator) startONVIF() (err error) {
	listener := s.options.ONVIFListener
	if listener == nil && s.options.ONVIFAddress == "" {
		return nil
	} else if listener == nil {
		if listener, err = net.Listen("tcp", s.options.ONVIFAddress); err != nil {
			return fmt.Errorf("open the simulator's ONVIF address: %w", err)
		}
	}
	s.onvifAddress = listener.Addr().String()
	server := &http.Server{Handler: &onvifServer{Simulator: s, authenticators: map[string]*authenticator{}}, ReadTimeout: clientTimeout}
	context.AfterFunc(s.ctx, func() { _ = server.Close() })
	s.goroutines.Go(func() { _ = server.Serve(listener) })
	return nil
}

// GetONVIFAddress returns the bound Options.ONVIFAddress.
func (s *Simulator) GetONVIFAddress() string { return s.onvifAddress }

func (s *onvifServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	prefix, _, isService := strings.Cut(request.URL.Path, "/onvif/")
	cameras := slices.DeleteFunc(slices.Clone(s.listCameras()), func(candidate *camera) bool {
		return prefix != "" && prefix != "/"+candidate.config.ID
	})
	var call soapRequest
	if !isService || len(cameras) == 0 || xml.NewDecoder(io.LimitReader(request.Body, maxSOAPSize)).Decode(&call) != nil {
		http.NotFound(writer, request)
		return
	}
	state := cameras[0].streams[0].getTimeline()
	device := onvifDevice{
		baseURL: "http://" + request.Host + prefix + "/onvif/", sensors: s.describeCameras(cameras, getRequestHost(request)),
		cameras: cameras, behavior: &cameras[0].config.Behavior, now: cameras[0].getWallTime(&state).UTC(),
	}
	operation := call.Body.Operation.XMLName
	isPublic := slices.Contains([]string{"GetSystemDateAndTime", "GetServices", "GetCapabilities"}, operation.Local)
	if !isPublic && !s.authenticateCall(writer, request, &call, &device) {
		return
	}
	if content, isSupported := device.buildResponse(&call); !isSupported {
		writeFault(writer, http.StatusBadRequest, "ActionNotSupported")
	} else {
		writeEnvelope(writer, http.StatusOK, fmt.Sprintf(`<m:%sResponse xmlns:m="%s">%s</m:%[1]sResponse>`, operation.Local, operation.Space, content))
	}
}

// authenticateCall writes the refusal if it returns false.
func (s *onvifServer) authenticateCall(writer http.ResponseWriter, request *http.Request, call *soapRequest, device *onvifDevice) bool {
	if device.behavior.ONVIFUsernameToken {
		nonce, _ := base64.StdEncoding.DecodeString(call.Token.Nonce)
		created, _ := time.Parse(time.RFC3339, call.Token.Created)
		digest := sha1.Sum([]byte(string(nonce) + call.Token.Created + device.behavior.Password))
		if call.Token.Username == device.behavior.Username && device.now.Sub(created).Abs() <= maxTokenAge &&
			isEqualSecret(call.Token.Password, base64.StdEncoding.EncodeToString(digest[:])) {
			return true
		} else if call.Token.Username != "" {
			s.counters.authenticationFailures.Add(1)
		}
		writeFault(writer, http.StatusBadRequest, "NotAuthorized")
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := device.sensors[0].ID
	if s.authenticators[id] == nil {
		s.authenticators[id] = &authenticator{}
	}
	checker, header := s.authenticators[id], request.Header.Get("Authorization")
	checker.behavior, checker.nonceCount = device.behavior, 0 // All clients share the nonce.
	result := checker.checkCredentials(base.Method(request.Method), header, s.Now())
	if result == credentialsAccepted {
		return true
	} else if result == credentialsRejected && header != "" {
		s.counters.authenticationFailures.Add(1)
	}
	writer.Header().Set("WWW-Authenticate", checker.buildChallenge(result, s.Now()))
	writeFault(writer, http.StatusUnauthorized, "NotAuthorized")
	return false
}

func (d *onvifDevice) buildResponse(call *soapRequest) (content string, isSupported bool) {
	operation := call.Body.Operation
	isMedia2 := operation.XMLName.Space == media2Namespace && !d.behavior.ONVIFMedia1
	isMedia, isDevice := isMedia2 || operation.XMLName.Space == media1Namespace, operation.XMLName.Space == deviceNamespace
	switch name := operation.XMLName.Local; {
	case isDevice && name == "GetSystemDateAndTime":
		return "<m:SystemDateAndTime><tt:DateTimeType>Manual</tt:DateTimeType><tt:DaylightSavings>false</tt:DaylightSavings>" +
			fmt.Sprintf("<tt:UTCDateTime><tt:Time><tt:Hour>%d</tt:Hour><tt:Minute>%d</tt:Minute><tt:Second>%d</tt:Second></tt:Time>"+
				"<tt:Date><tt:Year>%d</tt:Year><tt:Month>%d</tt:Month><tt:Day>%d</tt:Day></tt:Date></tt:UTCDateTime></m:SystemDateAndTime>",
				d.now.Hour(), d.now.Minute(), d.now.Second(), d.now.Year(), d.now.Month(), d.now.Day()), true
	case isDevice && name == "GetCapabilities":
		return "<m:Capabilities><tt:Media><tt:XAddr>" + d.baseURL + "media</tt:XAddr><tt:StreamingCapabilities>" +
			"<tt:RTP_RTSP_TCP>true</tt:RTP_RTSP_TCP></tt:StreamingCapabilities></tt:Media>" +
			"<tt:PTZ><tt:XAddr>" + d.baseURL + "ptz</tt:XAddr></tt:PTZ></m:Capabilities>", true
	case isDevice && name == "GetServices" && !d.behavior.ONVIFMedia1:
		for _, service := range [][2]string{
			{deviceNamespace, "device_service"}, {media1Namespace, "media"}, {media2Namespace, "media2"}, {ptzNamespace, "ptz"},
			{recordingNamespace, "recording"}, {replayNamespace, "replay"},
		} {
			content += fmt.Sprintf("<m:Service><m:Namespace>%s</m:Namespace><m:XAddr>%s</m:XAddr><m:Version><tt:Major>21</tt:Major>"+
				"<tt:Minor>12</tt:Minor></m:Version></m:Service>", service[0], d.baseURL+service[1])
		}
		return content, true
	case isMedia && name == "GetVideoSources":
		for index, sensor := range d.sensors {
			content += fmt.Sprintf(`<m:VideoSources token="source%d"><tt:Framerate>%d</tt:Framerate>%s</m:VideoSources>`, index+1,
				sensor.Config.Main.FPS, formatResolution(sensor.Config.Main))
		}
		return content, true
	case isMedia && name == "GetProfiles":
		return d.buildProfiles(isMedia2, operation.Type), true
	case isMedia && name == "GetStreamUri":
		return d.buildStreamURI(operation.ProfileToken, isMedia2)
	case isMedia && strings.HasPrefix(name, "GetVideoEncoderConfiguration") && d.findStream(operation.ConfigurationToken) != nil:
		element := "m:" + strings.TrimPrefix(name, "GetVideoEncoder")
		return formatEncoder(element, operation.ConfigurationToken, d.findStream(operation.ConfigurationToken).config, isMedia2), true
	case isMedia && name == "SetVideoEncoderConfiguration":
		return "", d.setEncoder(&operation.Configuration)
	case operation.XMLName.Space == recordingNamespace && name == "GetRecordings":
		return d.buildRecordings(), true
	case operation.XMLName.Space == replayNamespace && name == "GetReplayUri":
		return d.buildReplayURI(operation.RecordingToken)
	case operation.XMLName.Space == ptzNamespace:
		if stream := d.findStream(operation.ProfileToken); stream != nil && stream.camera.config.Behavior.PTZ {
			return stream.camera.head.runOperation(name, &operation.ptzArguments)
		}
	}
	return "", false
}

// buildProfiles lists each substream first, since no order is promised. Media2 includes configurations only on request.
func (d *onvifDevice) buildProfiles(isMedia2 bool, types []string) string {
	var content strings.Builder
	for index, sensor := range d.sensors {
		for streamIndex, stream := range []StreamConfig{sensor.Config.Sub, sensor.Config.Main} {
			token := fmt.Sprint(sensor.ID, "/", []Stream{Substream, MainStream}[streamIndex])
			source := fmt.Sprintf(`<tt:Name>source</tt:Name><tt:UseCount>2</tt:UseCount><tt:SourceToken>source%d</tt:SourceToken>`+
				`<tt:Bounds x="0" y="0" width="%d" height="%d"/>`, index+1, sensor.Config.Main.Height*16/9, sensor.Config.Main.Height)
			format := `<tt:Name>%[1]s</tt:Name><tt:VideoSourceConfiguration token="s%[2]d">%[3]s</tt:VideoSourceConfiguration>%[4]s`
			encoderName, ptzName := "tt:VideoEncoderConfiguration", "tt:PTZConfiguration"
			if isMedia2 && len(types) > 0 {
				format = `<m:Name>%[1]s</m:Name><m:Configurations><m:VideoSource token="s%[2]d">%[3]s</m:VideoSource>%[4]s</m:Configurations>`
				encoderName, ptzName = "m:VideoEncoder", "m:PTZ"
			} else if isMedia2 {
				format = "<m:Name>%[1]s</m:Name>"
			}
			others := formatEncoder(encoderName, token, stream, isMedia2)
			if sensor.Config.Behavior.PTZ && (!isMedia2 || slices.Contains(types, "PTZ") || slices.Contains(types, "All")) {
				others += fmt.Sprintf(`<%s token="ptz"><tt:Name>ptz</tt:Name><tt:UseCount>2</tt:UseCount><tt:NodeToken>head</tt:NodeToken></%[1]s>`, ptzName)
			}
			fmt.Fprintf(&content, `<m:Profiles token="%[1]s" fixed="true">`+format+"</m:Profiles>", token, index+1, source, others)
		}
	}
	return content.String()
}

func formatResolution(stream StreamConfig) string {
	return fmt.Sprintf("<tt:Resolution><tt:Width>%d</tt:Width><tt:Height>%d</tt:Height></tt:Resolution>", stream.Height*16/9, stream.Height)
}

func (d *onvifDevice) buildStreamURI(token string, isMedia2 bool) (content string, exists bool) {
	for _, sensor := range d.sensors {
		for _, streamURL := range []string{sensor.MainURL, sensor.SubURL} {
			if !strings.HasSuffix(streamURL, "/"+token) || !strings.HasPrefix(token, sensor.ID+"/") {
				continue
			} else if isMedia2 {
				return "<m:Uri>" + streamURL + "</m:Uri>", true
			}
			return "<m:MediaUri><tt:Uri>" + streamURL + "</tt:Uri><tt:InvalidAfterConnect>false</tt:InvalidAfterConnect>" +
				"<tt:InvalidAfterReboot>false</tt:InvalidAfterReboot><tt:Timeout>PT0S</tt:Timeout></m:MediaUri>", true
		}
	}
	return "", false
}

func writeFault(writer http.ResponseWriter, status int, subcode string) {
	writeEnvelope(writer, status, `<e:Fault><e:Code><e:Value>e:Sender</e:Value><e:Subcode><e:Value>ter:`+subcode+
		`</e:Value></e:Subcode></e:Code><e:Reason><e:Text xml:lang="en">`+subcode+`</e:Text></e:Reason></e:Fault>`)
}

func writeEnvelope(writer http.ResponseWriter, status int, body string) {
	writer.Header().Set("Content-Type", "application/soap+xml; charset=utf-8")
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, xml.Header+`<e:Envelope xmlns:e="http://www.w3.org/2003/05/soap-envelope" `+
		`xmlns:tt="http://www.onvif.org/ver10/schema" xmlns:ter="http://www.onvif.org/ver10/error"><e:Body>`+body+`</e:Body></e:Envelope>`)
}

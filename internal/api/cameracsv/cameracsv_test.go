package cameracsv

import (
	"encoding/csv"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/faircam/faircam/internal/api"
)

func parseCameras(text, encodingName string, existing ...api.Camera) (cameras []api.CameraInput, err error) {
	table, err := Read(strings.NewReader(text), encodingName)
	if err != nil {
		return nil, err
	}
	entries, cellErrors := table.BuildEntries(existing)
	if len(cellErrors) > 0 {
		return nil, cellErrors[0]
	}
	for _, entry := range entries {
		cameras = append(cameras, entry.Camera)
	}
	return cameras, nil
}

func TestSpreadsheetVariantsGiveTheSameCamera(t *testing.T) {
	const clean = "id,name,main_url,bitrate_mbps\n007,Café,rtsp://a/1,2.5\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",",
		"\t"))
	require.NoError(t, err)
	expected := []api.CameraInput{
		{
			ID: "007", CameraSpec: api.CameraSpec{
				Name: "Café", MainURL: "rtsp://a/1", BitrateMbps: 2.5, Detection: &api.DetectionOptions{},
			},
		},
	}
	for _, text := range []string{
		clean, utf16, "\uFEFF" + clean, strings.ReplaceAll(clean, "\n", "\r"), clean + "id,name,main_url,bitrate_mbps\n# end",
		"sep=;\r\nID;Name;Main URL;Bitrate (Mbps);;\r\n;;;;;\r\n007;Café;rtsp://a/1;2,5;;\r\n",
		"The 5\" domes, by id\nSite,Harbor\n\n,Camera ID, NAME ,Notes,main-url,bitrate\n,007, " +
			"\"Café\",\"two\nlines\",\u00a0rtsp://a/1 ,2.5 Mbps",
	} {
		cameras, err := parseCameras(text, "utf-8")
		require.NoError(t, err, "%q", text)
		require.Equal(t, expected, cameras, "%q", text)
	}
	cameras, err := parseCameras(strings.ReplaceAll(clean, "é", "\xe9"), "windows-1252")
	require.NoError(t, err)
	require.Equal(t, expected, cameras)
}

func TestErrorsNameTheRowAndColumn(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                    "none of the first 100 rows is a header",
		"PK\x03\x04":                          "save the sheet as CSV",
		"id,name\na,Caf\xe9":                  "line 2 is not utf-8 text",
		"name,main_url\n":                     "row 1: the header has no id column",
		"id,name,Name\n":                      `row 1, column C is "Name": column B is also name`,
		"id,name,sub_ulr\n":                   "rename it to sub_url",
		"id,name,low res\na,b,rtsp://a":       `column C is "low res": it is no camera field but has stream URLs`,
		"id,name\na,\"b\nc\"\n\na,d":          `row 4, column A (id) is "a": row 2 has the same ID`,
		"id,name\na,Gate, north":              "row 2, column C: the header does not name this column",
		"id,name\na,\"Gate\nb,Hall":           "row 2, column B: a quotation mark is unmatched",
		"id;bitrate_mbps\na;2,500":            "could mark thousands or decimals",
		"id;dwell_ms\na;2.000":                "could mark thousands or decimals",
		"id,bitrate_mbps\na,NaN":              `row 2, column B (bitrate_mbps) is "NaN"`,
		"id,bitrate_mbps\na,0":                "use a number above 0",
		"id;zones\na;[[[0,0],[1],[1,1,0.5]]]": "row 2, column B (zones)",
		"id,name\n" + strings.Repeat("a,b\n", api.MaxBatchSize+1): "more than 25000 cameras",
	} {
		_, err := parseCameras(text, "utf-8")
		require.ErrorContains(t, err, expected, "%.50q", text)
	}
}

func TestExportRoundTripsWithoutFormulas(t *testing.T) {
	for _, name := range []string{
		"=HYPERLINK(\"x\")", "+1", "-1 level", "@A1", "'=kept", "'s-Hertogenbosch", "\t=1", "a,b;\"c\"\nd", "站台",
	} {
		camera := api.Camera{ID: "a", CameraSpec: api.CameraSpec{
			Name: name, Site: name, Username: name, MainURL: "rtsp://a/1", BitrateMbps: 1.125,
			Zones:     []api.Zone{{{0, 0}, {1, 0}, {1, 1.0 / 3}}},
			Detection: &api.DetectionOptions{MinObjectArea: 1e-7, DwellMillis: 1500, Classes: []int{0, 2}, MinConfidence: 0.5},
		}}
		var text strings.Builder
		require.NoError(t, Write(&text, []api.Camera{camera}))
		records, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
		require.NoError(t, err)
		for _, cell := range records[1] {
			require.NotRegexp(t, `^\s*[-=+@]`, cell)
		}
		cameras, err := parseCameras(text.String(), "utf-8")
		require.NoError(t, err)
		require.Equal(t, camera.CameraSpec, cameras[0].CameraSpec)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("title\nid;name;zones;classes;dwell_ms\na;\"b\nc\";[[[0,1]]];1 2;5\n")
	f.Fuzz(func(t *testing.T, text string) {
		cameras, _ := parseCameras(text, "utf-8")
		require.LessOrEqual(t, len(cameras), strings.Count(text, "\n")+strings.Count(text, "\r"))
	})
}

func TestInvisibleDifferencesDoNotChangeASite(t *testing.T) {
	table, err := Read(strings.NewReader("id,site\na,Sua\u0301rez\u00a0Norte\nb,Su\u00e1rez Sur"), "utf-8")
	require.NoError(t, err)
	entries, _ := table.BuildEntries([]api.Camera{{ID: "b", CameraSpec: api.CameraSpec{Site: "Sua\u0301rez Sur"}}})
	require.Equal(t, []string{"Su\u00e1rez Norte", "Sua\u0301rez Sur"},
		[]string{entries[0].Camera.Site, entries[1].Camera.Site})
}

func TestCameraAboveTheHeaderIsAnError(t *testing.T) {
	for text, expected := range map[string]string{
		"id,main_url\na,rtsp://a\nid,main_url,site\nb,rtsp://b,x": "row 1: it is a header with other columns than row 3",
		"id,name,site\na,A,x\nid,site,name\nb,x,B":                "row 3: it is a header with other columns than row 1",
		"Cameras\ncam1,rtsp://a\nid,main_url\nk,rtsp://b":         "row 2: it is a camera above the header",
		"cam1;rtsp://a\nid,main_url\nk,rtsp://b":                  "row 1: it is a camera above the header",
		"#1 gate,a,rtsp://a\nname,id,main_url\nK,k,rtsp://b":      "row 1: it is a camera above the header",
		"5\" dome,a,rtsp://a\nname,id,main_url\nK,k,rtsp://b":     "row 1: it is a camera above the header",
		"stored,North\nid,site\nk,South":                          "row 1: it is a camera above the header",
	} {
		_, err := parseCameras(text, "utf-8", api.Camera{ID: "stored"})
		assert.ErrorContains(t, err, expected, "%q", text)
	}
	cameras, err := parseCameras("Use rtsp://HOST/1\n# a,rtsp://a\nExported,2027\nid,site\na,x\nID,Site\nb,x", "utf-8")
	require.NoError(t, err)
	require.Len(t, cameras, 2)
}

func TestRowOfLabelsAboveTheHeaderIsATitle(t *testing.T) {
	cameras, err := parseCameras("The 5\" domes\nCamera ID,Camera name,Station,Video address\n\nid,name,site,main_url\na,A,x,rtsp://a", "utf-8")
	require.NoError(t, err)
	require.Len(t, cameras, 1)
}

func TestOmittedCellKeepsItsValue(t *testing.T) {
	stored := api.Camera{ID: "a", CameraSpec: api.CameraSpec{SubURL: "rtsp://a/2"}}
	for text, expected := range map[string]string{"id,name,sub_url\na,A": stored.SubURL, "id,name,sub_url\na,A,": ""} {
		cameras, err := parseCameras(text, "utf-8", stored)
		require.NoError(t, err)
		require.Equal(t, expected, cameras[0].SubURL)
	}
}

func TestExportChangesNoStoredCamera(t *testing.T) {
	for _, name := range []string{"a\rb", "a\r\nb", "a\uFFFDb", "\u200Ba", " a "} {
		stored := api.Camera{ID: "a", CameraSpec: api.CameraSpec{
			Name: name, Site: name, Username: name, Detection: &api.DetectionOptions{},
		}}
		var text strings.Builder
		require.NoError(t, Write(&text, []api.Camera{stored}))
		cameras, err := parseCameras(text.String(), "utf-8", stored)
		require.NoError(t, err)
		require.Equal(t, stored.CameraSpec, cameras[0].CameraSpec)
	}
	stored := api.Camera{ID: "a", CameraSpec: api.CameraSpec{Username: "admin "}}
	for _, text := range []string{"id,username,password\na,admin,secret", "id,username\na,admin"} {
		cameras, err := parseCameras(text, "utf-8", stored)
		require.NoError(t, err)
		require.Equal(t, "admin", cameras[0].Username, text)
	}
	_, err := parseCameras("id,name\na,Caf\uFFFD", "utf-8", stored)
	require.ErrorContains(t, err, "row 2, column B")
}

func TestEveryImportableRowIsAnErrorAboveTheHeader(t *testing.T) {
	for _, name := range []string{"Gate", "#1 Gate", "# 1 Gate", "#", `5" dome`, `"Gate" north`, `"a,b"`, "\"a\nb\"", "a;b|c",
		"\"a\n# 2\"", "\"a\n# \"\"2\"\"\n# 3\""} {
		for header, rows := range map[string][]string{
			"name,id,main_url": {name + ",new,rtsp://a", name + ";new;\u00a0RTSP://a"},
			"name,id,priority": {name + ",stored,high", name + `, "stored" ,high`, name + "\tstored\thigh"},
			"id,name,main_url": {"new," + name + ",rtsp://a", "new;" + name + ";rtsp://a"},
			"id,name,priority": {"stored," + name + ",high", "stored;" + name + ";high"},
		} {
			for _, cameraRow := range rows {
				for _, layout := range []string{"%s\n%s\n", "# title\n\n%s\n%s\n", "\"title\n%s\nend\"\n%s\n"} {
					text := fmt.Sprintf(layout, cameraRow, header)
					_, err := parseCameras(text, "utf-8", api.Camera{ID: "stored"})
					assert.ErrorContains(t, err, "it is a camera above the header", "%q", text)
				}
			}
		}
	}
}

func TestRetentionColumnTakesDaysAndKeepsTheStoredValueIfAbsent(t *testing.T) {
	stored := api.Camera{ID: "a", CameraSpec: api.CameraSpec{MainURL: "rtsp://192.0.2.1/main", Retention: new("30d")}}
	for text, expected := range map[string]string{
		"id;Retention\na;90 Days": "90d", "id,retention\na,36h": "36h", "id,name\na,Gate": "30d", "id,retention,name\na,,Gate": "",
	} {
		cameras, err := parseCameras(text, "utf-8", stored)
		require.NoError(t, err, text)
		require.Equal(t, &expected, cameras[0].Retention, text)
	}
}

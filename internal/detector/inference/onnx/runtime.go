// Package onnx is the companion's side of --inference-model-file. It loads ONNX Runtime's C API.
package onnx

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"

	"github.com/faircam/faircam/internal/detector/inference"
)

const (
	// apiVersion is that of ONNX Runtime 1.11. Later releases only append to its function table.
	apiVersion     = 11
	defaultLibrary = "libonnxruntime.so.1"
	logLevelFatal  = 4
)

// Indexes in the function table OrtApi.
const (
	getErrorMessage                = 2
	createEnv                      = 3
	disableTelemetryEvents         = 6
	createSessionFromArray         = 8
	runSession                     = 9
	createSessionOptions           = 10
	setIntraOpNumThreads           = 24
	createTensorWithDataAsOrtValue = 49
	getTensorMutableData           = 51
	getTensorElementType           = 60
	getDimensionsCount             = 61
	getDimensions                  = 62
	getTensorTypeAndShape          = 65
	createCPUMemoryInfo            = 69
	releaseStatus                  = 93
	releaseSession                 = 95
	releaseValue                   = 96
	releaseTensorTypeAndShapeInfo  = 99
	addSessionConfigEntry          = 130
	functionCount                  = 131
)

// datatypes has the element types by their number in both ONNX and the C API.
var datatypes = map[int]string{
	1: inference.DatatypeFloat32, 2: inference.DatatypeUint8, 6: inference.DatatypeInt32, 7: inference.DatatypeInt64,
	10: inference.DatatypeFloat16, 11: inference.DatatypeFloat64,
}

// library is a loaded runtime with the objects that all sessions share.
type library struct {
	functions                        *[functionCount]uintptr
	getMessage                       func(status uintptr) *byte
	environment, options, memoryInfo uintptr
}

func loadLibrary(path string) (*library, error) {
	handle, err := purego.Dlopen(cmp.Or(path, defaultLibrary), purego.RTLD_NOW)
	var address uintptr
	if err == nil {
		address, err = purego.Dlsym(handle, "OrtGetApiBase")
	}
	if err != nil {
		return nil, fmt.Errorf("ONNX Runtime cannot be loaded (%w): install it, and set FAIRCAM_ONNXRUNTIME_LIBRARY to "+
			"the path of its libonnxruntime.so", err)
	}
	var getBase func() *uintptr
	var getAPI func(version uint32) *[functionCount]uintptr
	purego.RegisterFunc(&getBase, address)
	purego.RegisterFunc(&getAPI, *getBase())
	l := &library{functions: getAPI(apiVersion)}
	if l.functions == nil {
		return nil, fmt.Errorf("%s is too old: use ONNX Runtime 1.%d or later", cmp.Or(path, defaultLibrary), apiVersion)
	}
	purego.RegisterFunc(&l.getMessage, l.functions[getErrorMessage])
	if err := cmp.Or(
		l.call(createEnv, logLevelFatal, uintptr(unsafe.Pointer(newCString("faircam"))),
			uintptr(unsafe.Pointer(&l.environment))),
		l.call(createSessionOptions, uintptr(unsafe.Pointer(&l.options))),
		l.call(createCPUMemoryInfo, 0, 0, uintptr(unsafe.Pointer(&l.memoryInfo))),
	); err != nil {
		return nil, err
	}
	// The fused form of x*sigmoid(x), which follows each convolution of a YOLO model, cannot use the convolutions' blocked
	// layout. Without it the model needs no reordering between layers, and runs a fifth faster.
	return l, cmp.Or(l.call(disableTelemetryEvents, l.environment), l.call(setIntraOpNumThreads, l.options, 1),
		l.call(addSessionConfigEntry, l.options, uintptr(unsafe.Pointer(newCString("optimization.disable_specified_optimizers"))),
			uintptr(unsafe.Pointer(newCString("QuickGeluFusion")))))
}

func newCString(text string) *byte { return &append([]byte(text), 0)[0] }

// call invokes a function that returns an OrtStatus. The directive keeps alive what its arguments point to.
//
//go:uintptrescapes
func (l *library) call(function int, arguments ...uintptr) error {
	status, _, _ := purego.SyscallN(l.functions[function], arguments...)
	if status == 0 {
		return nil
	}
	defer l.release(releaseStatus, status)
	return errors.New(unix.BytePtrToString(l.getMessage(status)))
}

func (l *library) release(function int, object uintptr) {
	purego.SyscallN(l.functions[function], object)
}

// session is an inference.Runner.
type session struct {
	*library
	handle    uintptr
	signature inference.Signature
	inputData []byte
	// outputs own the memory of the values that Run has last returned.
	outputs []uintptr
}

func (l *library) openSession(model []byte, signature inference.Signature) (*session, error) {
	s := &session{library: l, signature: signature}
	return s, l.call(createSessionFromArray, l.environment, uintptr(unsafe.Pointer(&model[0])), uintptr(len(model)),
		l.options, uintptr(unsafe.Pointer(&s.handle)))
}

func (s *session) releaseOutputs() {
	for _, value := range s.outputs {
		s.release(releaseValue, value)
	}
	s.outputs = nil
}

func (s *session) close() {
	s.releaseOutputs()
	s.release(releaseSession, s.handle)
}

// FetchSignature implements inference.Runner.
func (s *session) FetchSignature(context.Context) (inference.Signature, error) {
	return s.signature, nil
}

// Run implements inference.Runner. The values are valid until the next call.
func (s *session) Run(_ context.Context, input *inference.Input, outputNames []string) ([]inference.Tensor, error) {
	s.releaseOutputs()
	if len(outputNames) == 0 {
		for _, output := range s.signature.Outputs {
			outputNames = append(outputNames, output.Name)
		}
	}
	value, err := s.wrapInput(input)
	if err != nil {
		return nil, err
	}
	defer s.release(releaseValue, value)
	inputName, names := newCString(input.Name), make([]*byte, len(outputNames))
	for index, name := range outputNames {
		names[index] = newCString(name)
	}
	s.outputs = make([]uintptr, len(names))
	err = s.call(runSession, s.handle, 0, uintptr(unsafe.Pointer(&inputName)), uintptr(unsafe.Pointer(&value)), 1,
		uintptr(unsafe.Pointer(&names[0])), uintptr(len(names)), uintptr(unsafe.Pointer(&s.outputs[0])))
	outputs := make([]inference.Tensor, len(names))
	for index := 0; index < len(outputs) && err == nil; index++ {
		outputs[index], err = s.readOutput(outputNames[index], s.outputs[index])
	}
	return outputs, err
}

// wrapInput returns an OrtValue that refers to s.inputData.
func (s *session) wrapInput(input *inference.Input) (value uintptr, err error) {
	s.inputData = input.AppendBinary(s.inputData[:0])
	shape, elementType := make([]int64, len(input.Shape)), 0
	for index, size := range input.Shape {
		shape[index] = int64(size)
	}
	for number, name := range datatypes {
		if name == input.Datatype {
			elementType = number
		}
	}
	err = s.call(createTensorWithDataAsOrtValue, s.memoryInfo, uintptr(unsafe.Pointer(&s.inputData[0])),
		uintptr(len(s.inputData)), uintptr(unsafe.Pointer(&shape[0])), uintptr(len(shape)), uintptr(elementType),
		uintptr(unsafe.Pointer(&value)))
	return value, err
}

func (s *session) readOutput(name string, value uintptr) (inference.Tensor, error) {
	var info, rank uintptr
	var elementType int32
	var data unsafe.Pointer
	if err := s.call(getTensorTypeAndShape, value, uintptr(unsafe.Pointer(&info))); err != nil {
		return inference.Tensor{}, err
	}
	defer s.release(releaseTensorTypeAndShapeInfo, info)
	err := cmp.Or(s.call(getTensorElementType, info, uintptr(unsafe.Pointer(&elementType))),
		s.call(getDimensionsCount, info, uintptr(unsafe.Pointer(&rank))),
		s.call(getTensorMutableData, value, uintptr(unsafe.Pointer(&data))))
	shape := make([]int64, rank+1)
	if err = cmp.Or(err, s.call(getDimensions, info, uintptr(unsafe.Pointer(&shape[0])), rank)); err != nil {
		return inference.Tensor{}, err
	}
	output, count := inference.Tensor{Name: name, Datatype: datatypes[int(elementType)]}, 1
	for _, size := range shape[:rank] {
		output.Shape, count = append(output.Shape, int(size)), count*int(size)
	}
	if output.Datatype == inference.DatatypeFloat32 {
		output.Values = unsafe.Slice((*float32)(data), count)
		return output, nil
	}
	return output, output.DecodeBinary(unsafe.Slice((*byte)(data), count*inference.ElementSizes[output.Datatype]))
}

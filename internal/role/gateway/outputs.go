package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/faircam/faircam/internal/api"
	"github.com/faircam/faircam/internal/cluster/controlclient"
	"github.com/faircam/faircam/internal/eventlog"
	"github.com/faircam/faircam/internal/role/gateway/auth"
	"github.com/faircam/faircam/internal/role/gateway/output"
)

// outputRoutes serves the declarations of outputs and their refused events.
type outputRoutes struct {
	service    *output.Service
	checkSites func(sites []string) error
}

func (r outputRoutes) addRoutes(routes *router) {
	declare := func(id, method, path, summary string) route {
		return route{
			id: id, method: method, path: path, summary: summary, role: auth.RoleAdmin, needsAllSites: true, readsView: true,
		}
	}
	addRoute(routes, declare("list_outputs", http.MethodGet, "/outputs",
		"List webhooks and MQTT brokers with the state of their deliveries"), r.listOutputs)
	addRoute(routes, declare("put_output", http.MethodPut, "/outputs/{name}",
		"Create an output, or replace its fields and keep its undelivered events"), r.putOutput)
	addRoute(routes, declare("delete_output", http.MethodDelete, "/outputs/{name}",
		"Delete an output with its undelivered events"), r.deleteOutput)
	addRoute(routes, declare("test_output", http.MethodPost, "/outputs/{name}/test",
		"Send one test message; 502 says why the receiver did not accept it"), r.testOutput)
	addRoute(routes, declare("list_output_refusals", http.MethodGet, "/outputs/{name}/refusals",
		"List the events that the receiver refused, oldest first"), r.listRefusals)
	addRoute(routes, declare("retry_output_refusals", http.MethodPost, "/outputs/{name}/refusals/retry",
		"Send the refused events again"), func(call *request, input *OutputPath) (*noContent, error) {
		return nil, r.service.RetryRefusals(call, input.Name)
	})
	addRoute(routes, declare("dismiss_output_refusals", http.MethodDelete, "/outputs/{name}/refusals",
		"Give up the refused events"), func(call *request, input *OutputPath) (*noContent, error) {
		return nil, r.service.DismissRefusals(call, input.Name)
	})
	addRoute(routes, declare("dismiss_output_retries", http.MethodDelete, "/outputs/{name}/retries",
		"Give up the events that have been retried for over a minute"), func(call *request, input *OutputPath) (*noContent, error) {
		return nil, r.service.DismissRetries(call, input.Name)
	})
}

// OutputPath names one output.
type OutputPath struct {
	Name string `path:"name" doc:"Output name."`
}

// OutputChange names one output, and the conditions of its change.
type OutputChange struct {
	OutputPath
	Preconditions
}

func (c *OutputChange) checkOutputETag(currentETag string) error {
	return c.checkETag(fmt.Sprintf("output %.100q", c.Name), currentETag)
}

type putOutputInput struct {
	OutputChange
	Body api.OutputSpec
}

func (r outputRoutes) listOutputs(*request, *noInput) (*jsonReply[api.Page[api.Output]], error) {
	return replyWith(api.Page[api.Output]{Items: r.service.ListOutputs()})
}

func (r outputRoutes) putOutput(call *request, input *putOutputInput) (*taggedReply[api.Output], error) {
	if err := r.checkSites(convertSlice(input.Body.Sites, strings.TrimSpace)); err != nil {
		return nil, err
	}
	result, err := r.service.PutOutput(call, input.Name, input.Body, input.checkOutputETag)
	if fieldError, ok := errors.AsType[*api.FieldError](err); ok {
		return nil, newFieldProblem(fieldError.Location, fieldError.Value, fieldError.Message)
	} else if err != nil {
		return nil, err
	}
	if target, err := url.Parse(result.URL); err == nil { // the path may be a secret
		call.auditDetail = fmt.Sprintf("%s://%s, types %q, sites %q", target.Scheme, target.Host, result.Types, result.Sites)
	}
	return &taggedReply[api.Output]{ETag: result.ETag, Body: result}, nil
}

func (r outputRoutes) deleteOutput(call *request, input *OutputChange) (*noContent, error) {
	return nil, r.service.DeleteOutput(call, input.Name, input.checkOutputETag)
}

func (r outputRoutes) testOutput(call *request, input *OutputPath) (*noContent, error) {
	err := r.service.TestOutput(call, input.Name)
	if err != nil && !errors.Is(err, controlclient.ErrNotFound) {
		problem := newProblem(http.StatusBadGateway, "output %q did not accept the test message: %v", input.Name, err)
		problem.Resource = "receiver" // The console shows the detail of a server error only with a Resource.
		return nil, problem
	}
	return nil, err
}

type listRefusalsInput struct {
	OutputPath
	PageQuery
}

func (r outputRoutes) listRefusals(call *request, input *listRefusalsInput) (*jsonReply[api.Page[api.OutputRefusal]],
	error) {
	after, err := decodeCursor[eventlog.Key](call, input.Cursor)
	if err != nil {
		return nil, err
	}
	items, next, err := r.service.ListRefusals(call, input.Name, after, input.Limit)
	if err != nil {
		return nil, err
	}
	return replyWith(api.Page[api.OutputRefusal]{Items: items, NextCursor: encodeEventCursor(call, next)})
}

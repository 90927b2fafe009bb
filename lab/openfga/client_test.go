package openfga

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	fga "github.com/openfga/api/proto/openfga/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// client gives the suites the gRPC interface that they expect, over HTTP. It never retries.
type client struct {
	url, token string
	// An agent, which answers every check a second time.
	checkURL string
}

func (c client) post(ctx context.Context, url string, request proto.Message) ([]byte, error) {
	sent, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(sent))
	if err != nil {
		return nil, err
	}
	call.Header.Set("Authorization", "Bearer "+c.token)
	reply, err := http.DefaultClient.Do(call)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode >= http.StatusBadRequest {
		err = statusOf(body)
	}
	return body, err
}

// statusOf turns the name of an error's code back into its number.
func statusOf(body []byte) error {
	var failure struct{ Code, Message string }
	if err := json.Unmarshal(body, &failure); err != nil {
		return err
	}
	code := max(fga.ErrorCode_value[failure.Code], fga.InternalErrorCode_value[failure.Code])
	return status.Error(codes.Code(max(code, int32(codes.Unknown))), string(body))
}

func call[R proto.Message](ctx context.Context, c client, url string, request proto.Message, reply R) (R, error) {
	body, err := c.post(ctx, url, request)
	if err != nil {
		return reply, err
	}
	return reply, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, reply)
}

func at(url, store, endpoint string) string {
	return url + "/stores/" + store + "/" + endpoint
}

func (c client) CreateStore(ctx context.Context, in *fga.CreateStoreRequest, _ ...grpc.CallOption) (*fga.CreateStoreResponse, error) {
	return call(ctx, c, c.url+"/stores", in, &fga.CreateStoreResponse{})
}

func (c client) WriteAuthorizationModel(ctx context.Context, in *fga.WriteAuthorizationModelRequest, _ ...grpc.CallOption) (*fga.WriteAuthorizationModelResponse, error) {
	return call(ctx, c, at(c.url, in.StoreId, "authorization-models"), in, &fga.WriteAuthorizationModelResponse{})
}

func (c client) Write(ctx context.Context, in *fga.WriteRequest, _ ...grpc.CallOption) (*fga.WriteResponse, error) {
	return call(ctx, c, at(c.url, in.StoreId, "write"), in, &fga.WriteResponse{})
}

// Check asks the agent first, so that a write that returned too early would be noticed.
func (c client) Check(ctx context.Context, in *fga.CheckRequest, _ ...grpc.CallOption) (*fga.CheckResponse, error) {
	reply, err := call(ctx, c, at(c.checkURL, in.StoreId, "check"), in, &fga.CheckResponse{})
	second, secondErr := call(ctx, c, at(c.url, in.StoreId, "check"), in, &fga.CheckResponse{})
	if reply.Allowed != second.Allowed || status.Code(err) != status.Code(secondErr) {
		return nil, fmt.Errorf("the agent says %v (%v), but the node %v (%v)", reply, err, second, secondErr)
	}
	return reply, err
}

func (c client) ListUsers(ctx context.Context, in *fga.ListUsersRequest, _ ...grpc.CallOption) (*fga.ListUsersResponse, error) {
	return call(ctx, c, at(c.url, in.StoreId, "list-users"), in, &fga.ListUsersResponse{})
}

func (c client) ListObjects(ctx context.Context, in *fga.ListObjectsRequest, _ ...grpc.CallOption) (*fga.ListObjectsResponse, error) {
	return call(ctx, c, at(c.url, in.StoreId, "list-objects"), in, &fga.ListObjectsResponse{})
}

// StreamedListObjects reports an error when the stream is read, as gRPC does.
func (c client) StreamedListObjects(ctx context.Context, in *fga.StreamedListObjectsRequest, _ ...grpc.CallOption) (fga.OpenFGAService_StreamedListObjectsClient, error) {
	body, err := c.post(ctx, at(c.url, in.StoreId, "streamed-list-objects"), in)
	return stream{lines: json.NewDecoder(bytes.NewReader(body)), err: err}, nil
}

type stream struct {
	grpc.ClientStream
	lines *json.Decoder
	err   error
}

func (s stream) Recv() (*fga.StreamedListObjectsResponse, error) {
	if s.err != nil {
		return nil, s.err
	}
	var line struct{ Result json.RawMessage }
	if err := s.lines.Decode(&line); err != nil {
		return nil, err
	}
	reply := &fga.StreamedListObjectsResponse{}
	return reply, protojson.Unmarshal(line.Result, reply)
}

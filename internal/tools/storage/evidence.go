package storage

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// mostXMLBytes is far above a page of a listing, which is the longest such answer.
const mostXMLBytes = 16 << 20

// evidenceChecker passes on a success or an absence only if it has what S3 sends with one. A gateway before the store
// has 404s and pages of its own, and S3 may put an error into a 200. The library would believe all of them.
// Any other such reply fails as a lost one does, so its request is repeated.
//
// The 404 of a HEAD has no body, and so no evidence. object.head confirms it.
type evidenceChecker struct{ http.RoundTripper }

func (c evidenceChecker) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := c.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkEvidence(request, reply); err != nil {
		_ = reply.Body.Close() // It was only read.
		return nil, fmt.Errorf("the answer %q is not that of an S3 store: %w", reply.Status, err)
	}
	return reply, nil
}

func checkEvidence(request *http.Request, reply *http.Response) error {
	query := request.URL.Query()
	switch {
	case reply.StatusCode == http.StatusNotFound && request.Method != http.MethodHead:
		return checkXML(reply, "Error")
	case reply.StatusCode >= http.StatusMultipleChoices:
		return nil
	case request.Method == http.MethodDelete:
		if reply.ContentLength != 0 {
			return errors.New("it has a body")
		}
		return nil
	case query.Has("list-type"):
		return checkXML(reply, "ListBucketResult")
	case query.Has("location"):
		return checkXML(reply, "LocationConstraint")
	case query.Has("uploads"):
		return checkXML(reply, "InitiateMultipartUploadResult")
	case request.Method == http.MethodPost:
		return checkXML(reply, "CompleteMultipartUploadResult")
	case request.Header.Get("X-Amz-Copy-Source") != "":
		return checkXML(reply, "CopyPartResult")
	case reply.Header.Get("ETag") == "":
		return errors.New("it has no ETag")
	}
	return nil
}

// checkXML requires a whole document with a given root, and leaves it to be read again.
func checkXML(reply *http.Response, root string) error {
	body, err := io.ReadAll(io.LimitReader(reply.Body, mostXMLBytes))
	if err = errors.Join(err, reply.Body.Close()); err != nil {
		return err
	}
	reply.Body = io.NopCloser(bytes.NewReader(body))
	var found struct {
		XMLName xml.Name
		Code    string
	}
	if xml.Unmarshal(body, &found) != nil || found.XMLName.Local != root || root == "Error" && found.Code == "" {
		return fmt.Errorf("it says %.200q", body)
	}
	return nil
}

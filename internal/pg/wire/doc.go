// Package wire frames and encodes messages of PostgreSQL's protocol, version 3.
//
// It exists beside pgproto3 because a proxy mostly moves bytes: it must look at
// a message without allocating, look ahead without consuming, and stream a body
// that it never holds whole. Decoded values borrow from the body they came from.
package wire

// Types of the messages that a client sends.
const (
	MsgBind         = 'B'
	MsgClose        = 'C'
	MsgCopyFail     = 'f'
	MsgDescribe     = 'D'
	MsgExecute      = 'E'
	MsgFlush        = 'H'
	MsgFunctionCall = 'F'
	MsgParse        = 'P'
	MsgPassword     = 'p'
	MsgQuery        = 'Q'
	MsgSync         = 'S'
	MsgTerminate    = 'X'
)

// Types of the messages that both sides send.
const (
	MsgCopyData = 'd'
	MsgCopyDone = 'c'
)

// Types of the messages that a server sends.
const (
	MsgAuthentication           = 'R'
	MsgBackendKeyData           = 'K'
	MsgBindComplete             = '2'
	MsgCloseComplete            = '3'
	MsgCommandComplete          = 'C'
	MsgCopyBothResponse         = 'W'
	MsgCopyInResponse           = 'G'
	MsgCopyOutResponse          = 'H'
	MsgDataRow                  = 'D'
	MsgEmptyQueryResponse       = 'I'
	MsgErrorResponse            = 'E'
	MsgFunctionCallResponse     = 'V'
	MsgNegotiateProtocolVersion = 'v'
	MsgNoData                   = 'n'
	MsgNoticeResponse           = 'N'
	MsgNotificationResponse     = 'A'
	MsgParameterDescription     = 't'
	MsgParameterStatus          = 'S'
	MsgParseComplete            = '1'
	MsgPortalSuspended          = 's'
	MsgReadyForQuery            = 'Z'
	MsgRowDescription           = 'T'
)

// Transaction states that ReadyForQuery reports.
const (
	TxIdle   = 'I'
	TxOpen   = 'T'
	TxFailed = 'E'
)

// Kinds of object that Describe and Close name.
const (
	KindStatement = 'S'
	KindPortal    = 'P'
)

// Format is the encoding of one value.
type Format = int16

// The formats that the protocol defines.
const (
	Text   Format = 0
	Binary Format = 1
)

// HeaderLen is the size of a message's type and length.
const HeaderLen = 5

// Text or bytes, so that callers need not convert.
type str interface{ ~string | ~[]byte }

package testnetwork

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/signing"
)

// Certify signs message with the first quorum of full nodes.
func (n Network) Certify(message signing.Message) certificate.Certificate {
	var result certificate.Certificate
	for _, signer := range n.Config.FullNodes[:n.Config.Quorum()] {
		result.Signatures = append(result.Signatures, certificate.Signature{Signer: signer, Signature: n.Keys[signer].Sign(message)})
	}
	return result
}

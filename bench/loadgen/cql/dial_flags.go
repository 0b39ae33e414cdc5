package cql

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"os"
)

// DefineFlags binds -port, -user and -tls-ca to the options, and reads the password from CQL_PASSWORD.
func (o *DialOptions) DefineFlags() {
	o.Password = os.Getenv("CQL_PASSWORD")
	flag.StringVar(&o.Port, "port", "9042", "the CQL port of all nodes")
	flag.StringVar(&o.User, "user", "", "the role, whose password is read from CQL_PASSWORD")
	flag.Func("tls-ca", "use TLS and trust the certificates in this PEM `file`", func(path string) error {
		contents, err := os.ReadFile(path)
		o.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if err == nil && !o.TLS.RootCAs.AppendCertsFromPEM(contents) {
			return errors.New("the file holds no certificate")
		}
		return err
	})
}

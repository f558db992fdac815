FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# Without it, git names the version.
ARG VERSION
RUN make build

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/pgcarpool /pgcarpool
USER 65532:65532
# Inside a container, loopback would be out of every client's reach.
ENV PGCARPOOL_LISTEN=:6432 PGCARPOOL_HTTP=:9432
EXPOSE 6432 9432
ENTRYPOINT ["/pgcarpool"]
CMD ["serve"]

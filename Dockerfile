FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
# Without it, git names the version.
ARG VERSION
RUN make build && mkdir /state

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/bin/pgcarpool /pgcarpool
COPY --from=build --chown=65532:65532 /state /state
USER 65532:65532
ENV XDG_STATE_HOME=/state
# Inside a container, loopback would be out of every client's reach.
ENV PGCARPOOL_LISTEN=:6432 PGCARPOOL_HTTP=:9432
EXPOSE 6432 9432
ENTRYPOINT ["/pgcarpool"]
CMD ["serve"]

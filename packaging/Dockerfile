# Build from the repository's root: docker build -f packaging/Dockerfile -t tutti .
# The nodes of a new cluster wait for one 'docker exec CONTAINER tutti found', with its --host and --credentials.
# Run with --stop-timeout 90, and limit its processors as docs/operate/install.md describes. An image can set neither.
FROM maven:3-eclipse-temurin-25 AS build
COPY . /source
RUN cd /source && mkdir /opt/tutti && tar -xzf "$(packaging/build-archive)" -C /opt/tutti --strip-components=1

FROM eclipse-temurin:25-jdk
RUN useradd --system --create-home --home-dir /var/lib/tutti tutti
COPY --from=build /opt/tutti /opt/tutti
ENV PATH=/opt/tutti/bin:$PATH
USER tutti
WORKDIR /var/lib/tutti
VOLUME /var/lib/tutti
EXPOSE 7000 7080 9042
ENTRYPOINT ["tutti"]
CMD ["node"]

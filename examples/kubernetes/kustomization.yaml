apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: pagefork
resources: [services.yaml, controller.yaml, log.yaml, storage.yaml, query.yaml]
images:
  # Name the image that you have built from the Dockerfile.
  - {name: pagefork, newName: registry.example.com/pagefork, newTag: latest}
